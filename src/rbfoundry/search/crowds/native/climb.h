/* Finds a right circuit from nothing: it draws small ones at random, and edits those that the pool nearly
   passes.

   All that it knows is that a gate mostly reads the signal before it. */

enum { MOST_DRAWN_CROWDS = 4, MOST_DRAWN_SIGNALS = 5 };

static inline Gate random_gate(const Draft *draft, Dice *dice, int previous, int own, Set signals) {
    Gate gate = {0};
    do {
        Set inputs = just(gate.terms || roll_chance(dice, 0.15f) ? pick(dice, signals) : previous);
        if (gate.terms && own && roll_chance(dice, draft->tactics->feedback)) inputs = just(own);
        while (roll_chance(dice, draft->tactics->more_inputs))
            inputs |= just(pick(dice, signals));
        append(&gate, term_over(draft, dice, inputs));
    } while (gate.terms < 2 && roll_chance(dice, draft->tactics->more_terms));
    return gate;
}

static bool random_circuit(Draft *draft, Dice *dice, int nodes) {
    const Tactics *tactics = draft->tactics;
    EACH (slot, draft->is.live | draft->unsettled)
        draft->gate[slot] = (Gate){0};
    draft->is = (Wiring){.live = BROADCAST}, draft->unsettled = 0;
    resize(draft, 0, 1);
    for (int crowd = 1, left = nodes - 1; left; left -= draft->is.size[crowd++]) {
        bool is_last = crowd == MOST_DRAWN_CROWDS || !roll_chance(dice, tactics->more_crowds);
        resize(draft, crowd, is_last ? left : 1 + roll_below(dice, left));
    }
    int chain[MOST_DRAWN_SIGNALS + 1] = {0}, length = 0;
    Set signals = BROADCAST;
    while (length < MOST_DRAWN_SIGNALS && roll_chance(dice, length ? tactics->more_signals : 0.98f)) {
        int slot = spare_slot(draft, pick(dice, draft->is.crowds & ~just(0)));
        if (slot) chain[++length] = slot, signals |= just(slot);
    }
    for (int link = 1; link <= length; link++)
        *edit_gate(draft, chain[link]) = random_gate(draft, dice, chain[link - 1], chain[link], signals);
    Gate delivery = random_gate(draft, dice, chain[length], 0, signals);
    EACH (crowd, draft->is.crowds)
        *edit_gate(draft, delivery_of(crowd)) =
            crowd || roll_coin(dice) ? delivery : (Gate){{{BROADCAST, .count = 1}}, 1};
    return settle(draft);
}

/* True if it has arrived within the work, and then the walk stands at the circuit. */
static bool climb(Walk *walk, int nodes, int work) {
    Panel *panel = walk->panel;
    const Tactics *tactics = &panel->tactics;
    walk->anchor.senders = 0;
    for (int64_t end = panel->clock + work; panel->clock++ < end;) {
        if (!random_circuit(&walk->draft, &walk->dice, nodes)) continue;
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
