/* Finds a right circuit from nothing: it draws small ones at random, and edits those that the pool nearly
   passes.

   All that it knows is that a gate mostly reads the signal before it. In a staged draw the crowds send in
   turn, each is about as large as a node's fewest writers, and a gate's second term is the delivery's. */

enum { MOST_DRAWN_CROWDS = 4, MOST_DRAWN_SIGNALS = 5 };

static inline Gate random_gate(const Draft *draft, Rng *rng, int previous, int own, Set signals) {
    Gate gate = {0};
    do {
        Set inputs = just(gate.terms || rng_chance(rng, 0.15f) ? pick(rng, signals) : previous);
        if (gate.terms && own && rng_chance(rng, draft->tactics->feedback)) inputs = just(own);
        while (rng_chance(rng, draft->tactics->more_inputs))
            inputs |= just(pick(rng, signals));
        append(&gate, term_over(draft, rng, inputs));
    } while (gate.terms < 2 && rng_chance(rng, draft->tactics->more_terms));
    return gate;
}

static bool random_circuit(Draft *draft, Rng *rng, int nodes) {
    const Tactics *tactics = draft->tactics;
    EACH (slot, draft->is.live | draft->unsettled)
        draft->gate[slot] = (Gate){0};
    draft->is = (Wiring){.live = BROADCAST}, draft->unsettled = 0;
    resize(draft, 0, 1);
    bool is_staged = nodes > 2 * draft->group.degree && rng_chance(rng, tactics->staged);
    for (int crowd = 1, left = nodes - 1; left; left -= draft->is.size[crowd++]) {
        int size = is_staged ? max(draft->group.degree - 1 + rng_below(rng, draft->group.liars + 2), 1)
                   : rng_chance(rng, tactics->more_crowds) ? 1 + rng_below(rng, left)
                                                           : left;
        resize(draft, crowd, crowd == MOST_DRAWN_CROWDS ? left : min(size, left));
    }
    int chain[MOST_DRAWN_SIGNALS + 1] = {0}, length = 0, crowds = count_of(draft->is.crowds) - 1;
    Set signals = BROADCAST;
    while (length < MOST_DRAWN_SIGNALS) {
        bool is_in_turn = is_staged && length < crowds;
        if (!rng_chance(rng, !length ? 0.98f : is_in_turn ? 0.85f : tactics->more_signals)) break;
        int slot = spare_slot(draft, is_in_turn ? length + 1 : pick(rng, draft->is.crowds & ~just(0)));
        if (slot) chain[++length] = slot, signals |= just(slot), draft->is.live |= just(slot);
    }
    Gate delivery = random_gate(draft, rng, chain[length], 0, signals);
    delivery.terms = is_staged ? 1 : delivery.terms;
    for (int link = 1; link <= length; link++) {
        Gate *gate = edit_gate(draft, chain[link]);
        *gate = random_gate(draft, rng, chain[link - 1], chain[link], signals);
        if (is_staged) gate->term[1] = delivery.term[0], gate->term[1].relay = true;
    }
    EACH (crowd, draft->is.crowds)
        *edit_gate(draft, delivery_of(crowd)) =
            crowd || rng_coin(rng) ? delivery : (Gate){{{BROADCAST, .count = 1}}, 1};
    return settle(draft);
}

/* True if it has arrived within the work, and then the walk stands at the circuit. */
static bool climb(Walk *walk, int nodes, int work) {
    Panel *panel = walk->panel;
    const Tactics *tactics = &panel->tactics;
    walk->anchor.senders = 0;
    for (int64_t end = panel->clock + work; panel->clock++ < end;) {
        if (!random_circuit(&walk->draft, &walk->rng, nodes)) continue;
        sort_signals(&walk->draft, &walk->order);
        float lowest = walk->penalty =
            penalty_for(walk, &walk->order, tactics->wrong + tactics->flaw * tactics->basic_flaw);
        if (lowest == INFINITY) continue;
        walk->shape = price_shape(&walk->draft, &walk->messages);
        for (int idle = 0; idle < tactics->climb_edits; idle++, try_edit(walk)) {
            if (walk->penalty < lowest) lowest = walk->penalty, idle = 0;
            if (!walk->penalty && (walk->has_moved || !idle)) begin(walk), audit(walk);
            if (is_grounded(walk)) return true;
        }
    }
    return false;
}
