/* The edits of a circuit of crowds. None of them is specific to broadcast. */

/* Where an edit applies: a gate, its crowd, one of its terms, and a signal that the crowd hears. */
typedef struct {
    Draft *draft;
    Rng *rng;
    int slot, crowd, term, heard;
    Set favoured; /* signals that are drawn before any others */
} Site;

/* What a count does when its inputs come to stand for more messages, or for fewer. */
typedef enum { STAY, FOLLOW, FOLLOW_BY_CHANCE, FOLLOW_IF_HIGH, FOLLOW_PARTLY, RESPONSES } Response;

static inline Response draw_response(const Site *at) {
    return rng_below(at->rng, RESPONSES);
}
static inline int draw_sign(Rng *rng) {
    return 2 * rng_coin(rng) - 1;
}

/* Call it before the inputs or the sizes change. */
static inline void respond(const Site *at, Term *T, Response response, int change) {
    if (response == FOLLOW_BY_CHANCE) change *= rng_coin(at->rng);
    if (response == FOLLOW_IF_HIGH) change *= T->count > at->draft->group.trusted;
    if (response == FOLLOW_PARTLY) change = min(change, 0) + rng_below(at->rng, abs(change) + 1);
    if (response != STAY) T->count = max(T->count + change, 1);
}

static inline void set_inputs(const Site *at, Term *T, Set inputs, Response response) {
    respond(at, T, response, mass(at->draft, inputs) - weight(at->draft, T->inputs, T->doubled & ~inputs));
    T->inputs = inputs;
}

/* In these crowds, every term that reads `signal` loses some inputs and gains others. */
static inline bool rewire(const Site *at, Set crowds, int signal, Set lost, Set gained) {
    Response response = draw_response(at);
    EACH (crowd, crowds)
        EACH (slot, gates_at(at->draft, crowd)) {
            if (!has(at->draft->gate[slot].reads, signal)) continue;
            Gate *gate = edit_gate(at->draft, slot);
            EACH_TERM (T, gate)
                if (has(T->inputs, signal)) set_inputs(at, T, (T->inputs & ~lost) | gained, response);
        }
    return true;
}

/* The signals that the crowd can read without another message. */
static inline Set free_inputs(const Site *at) {
    const Draft *draft = at->draft;
    Set own = draft->is.size[at->crowd] == 1 ? signals_in(draft) & slots_of(at->crowd) : 0;
    return draft->is.hears[at->crowd] | own;
}
static inline Set unheard(const Site *at) {
    return signals_in(at->draft) & ~at->draft->is.hears[at->crowd];
}
static inline Set one_of(const Site *at, Set set) {
    return just(pick(at->rng, set & at->favoured ? set & at->favoured : set)) & set;
}
static inline Set some_readers(const Site *at) {
    Set chosen = rng_coin(at->rng) ? ~(Set)0 : rng_next(at->rng);
    return (readers_of(at->draft, at->heard) & chosen) | just(at->crowd);
}
static inline int spare_slot(const Draft *draft, int crowd) {
    Set spare = slots_of(crowd) & ~DELIVERIES & ~draft->is.live;
    return spare ? __builtin_ctzll(spare) : 0;
}
static inline int spare_crowd(const Draft *draft) {
    return __builtin_ctzll(~(draft->is.crowds | draft->was.crowds)) % CROWDS;
}
static inline Term *edit_term(const Site *at) {
    return &edit_gate(at->draft, at->slot)->term[at->term];
}

static inline bool append(Gate *gate, Term term) {
    if (gate->terms == TERMS) return false;
    gate->term[gate->terms++] = term;
    return true;
}

/* Most counts are one more than the liars, all but the faulty, a quorum, or between the first two. */
static inline Term term_over(const Draft *draft, Rng *rng, Set inputs) {
    const Group *group = &draft->group;
    int all = mass(draft, inputs), any = 1 + rng_below(rng, all);
    int safe = group->trusted + rng_below(rng, max(all - group->faults - group->trusted + 1, 1));
    int counts[] = {group->trusted, all - group->faults, (all + group->liars) / 2 + 1, safe, any};
    int count = counts[rng_below(rng, 9) / 2];
    count -= rng_chance(rng, 0.15f);
    return (Term){inputs, 0, count > 0 && count <= all ? count : any, rng_coin(rng)};
}

static inline Term draw_term(const Site *at) {
    const Gate *gate = &at->draft->gate[pick(at->rng, gates_at(at->draft, at->crowd))];
    Set all = free_inputs(at), used = gate->term[rng_below(at->rng, gate->terms)].inputs;
    Set one = one_of(at, all), half = all & rng_next(at->rng);
    Set choices[] = {at->draft->is.hears[at->crowd], all & ~one, half, one, all & ~used, used};
    return term_over(at->draft, at->rng, choices[rng_below(at->rng, 6)]);
}

static inline Set exchanged(Set signals, int one, int other) {
    Set differing = (signals >> one * STRIDE ^ signals >> other * STRIDE) & slots_of(0);
    return one && other ? signals ^ differing << one * STRIDE ^ differing << other * STRIDE : signals;
}

/* The gate in `slot`, as this crowd would have it if it changed places with that gate's crowd. */
static inline Gate mirror(const Site *at, int slot) {
    Gate gate = at->draft->gate[slot];
    EACH_TERM (T, &gate) {
        T->inputs = exchanged(T->inputs, at->crowd, crowd_of(slot));
        T->doubled = exchanged(T->doubled, at->crowd, crowd_of(slot));
    }
    return gate;
}

static inline Gate draw_gate(const Site *at, Set slots) {
    int slot = pick(at->rng, slots);
    Gate gate = rng_chance(at->rng, 0.3f) ? mirror(at, slot) : at->draft->gate[slot];
    EACH_TERM (T, &gate)
        T->inputs &= at->draft->is.live;
    return gate;
}

/* Edits of who hears what. */

static bool drop_message(const Site *at) {
    Set left = at->draft->is.hears[at->crowd] & ~just(at->heard);
    if (at->crowd && mass_from_others(at->draft, at->crowd, left) < at->draft->group.degree) return false;
    return rewire(at, just(at->crowd), at->heard, just(at->heard), 0);
}

static bool add_message(const Site *at) {
    return rewire(at, just(at->crowd), at->heard, 0, one_of(at, unheard(at)));
}

static bool swap_message(const Site *at) {
    return rewire(at, just(at->crowd), at->heard, just(at->heard), one_of(at, unheard(at)));
}

/* The crowd does without one signal, and counts another twice. */
static bool lean_on_message(const Site *at) {
    Set other = one_of(at, free_inputs(at) & ~just(at->heard));
    Response response = draw_response(at);
    EACH (slot, gates_at(at->draft, at->crowd)) {
        Gate *gate = edit_gate(at->draft, slot);
        EACH_TERM (T, gate) {
            if (!has(T->inputs, at->heard)) continue;
            Set inputs = (T->inputs ^ just(at->heard)) | other,
                doubled = inputs & (T->doubled | (T->inputs & other));
            respond(at, T, response,
                    weight(at->draft, inputs, doubled) - weight(at->draft, T->inputs, T->doubled));
            T->inputs = inputs, T->doubled = doubled;
        }
    }
    return true;
}

static bool withdraw_signal(const Site *at) {
    return rewire(at, some_readers(at), at->heard, just(at->heard), 0);
}

static bool spread_signal(const Site *at) {
    Set gained = one_of(at, signals_in(at->draft));
    return rewire(at, some_readers(at), at->heard, 0, gained);
}

static bool merge_signals(const Site *at) {
    Draft *draft = at->draft;
    Set others = signals_in(draft) & ~just(at->heard),
        siblings = others & gates_at(draft, crowd_of(at->heard));
    int heir = pick(at->rng, siblings && rng_chance(at->rng, 0.7f) ? siblings : others);
    if (has(siblings, heir) && rng_coin(at->rng))
        EACH_TERM (T, &draft->gate[at->heard])
            append(edit_gate(draft, heir),
                   (Term){T->inputs, T->doubled, T->count, T->relay || rng_coin(at->rng)});
    return rewire(at, readers_of(draft, at->heard), at->heard, just(at->heard), just(heir));
}

/* Any crowd gets a new signal, which some readers of an old one hear as well or instead. */
static bool new_signal(const Site *at) {
    Draft *draft = at->draft;
    Site sender = {draft, at->rng, .crowd = pick(at->rng, draft->is.crowds)};
    int slot = spare_slot(draft, sender.crowd), source = rng_below(at->rng, 3);
    if (!slot) return false;
    Gate gate = source == 0 && at->heard ? draft->gate[at->heard]
                : source == 1            ? draft->gate[pick(at->rng, gates_at(draft, sender.crowd))]
                                         : (Gate){{draw_term(&sender)}, 1};
    if (rng_chance(at->rng, 0.3f)) gate.term[0].count += draw_sign(at->rng);
    *edit_gate(draft, slot) = gate;
    Set readers = rng_chance(at->rng, 0.3f) ? just(at->crowd) : some_readers(at);
    return rewire(at, readers, at->heard, rng_chance(at->rng, 0.6f) ? just(at->heard) : 0, just(slot));
}

/* The crowd comes to hear about as few messages as it may, and does everything on any that outnumber the
   liars. They are those that another crowd hears, or any, or new signals that say that their sender has
   delivered. */
static bool hear_least(const Site *at) {
    Draft *draft = at->draft;
    Rng *rng = at->rng;
    Set heard = 0, left = signals_in(draft) & ~slots_of(at->crowd);
    Set preferred = draft->is.hears[pick(rng, draft->is.crowds)];
    bool is_told = rng_chance(rng, 0.3f);
    while (left && mass(draft, heard) < draft->group.degree) {
        int signal = pick(rng, left & preferred ? left & preferred : left), sender = crowd_of(signal);
        if (is_told && sender && spare_slot(draft, sender))
            *edit_gate(draft, signal = spare_slot(draft, sender)) = draft->gate[delivery_of(sender)];
        heard |= just(signal), left &= ~slots_of(sender);
    }
    EACH (slot, gates_at(draft, at->crowd)) {
        Gate gate = {{{heard, 0, draft->group.trusted, true}}, 1};
        EACH_TERM (T, &draft->gate[slot])
            if (!(T->inputs & ~heard & ~BROADCAST)) append(&gate, *T);
        *edit_gate(draft, slot) = gate;
    }
    return true;
}

/* Edits of the crowds. */

static bool copy_crowd(const Site *at) {
    Draft *draft = at->draft;
    int model = pick(at->rng, draft->is.crowds & ~just(at->crowd));
    bool mirrored = rng_coin(at->rng);
    if (!model || !at->crowd) return false;
    EACH (slot, gates_at(draft, model))
        *edit_gate(draft, at->crowd * STRIDE + slot % STRIDE) =
            mirrored ? mirror(at, slot) : draft->gate[slot];
    return true;
}

/* Some of the crowd's nodes join another, and the counts over either respond. */
static inline bool transfer(const Site *at, int to) {
    Draft *draft = at->draft;
    if (!at->crowd || !to) return false;
    int size = draft->is.size[at->crowd];
    int nodes = rng_chance(at->rng, 0.7f) ? 1 : rng_coin(at->rng) ? size : 1 + rng_below(at->rng, size);
    Set left = slots_of(at->crowd), joined = slots_of(to);
    Response response = draw_response(at);
    EACH (slot, gates_in(draft)) {
        if (!((draft->gate[slot].reads | just(slot)) & (left | joined))) continue;
        Gate *gate = edit_gate(draft, slot);
        EACH_TERM (T, gate)
            respond(at, T, response, nodes * (count_of(T->inputs & joined) - count_of(T->inputs & left)));
    }
    resize(draft, to, draft->is.size[to] + nodes), resize(draft, at->crowd, size - nodes);
    return true;
}

static bool move_nodes(const Site *at) {
    return transfer(at, pick(at->rng, at->draft->is.crowds & ~just(0) & ~just(at->crowd)));
}

static bool retire_nodes(const Site *at) {
    Draft *draft = at->draft;
    int listeners = spare_crowd(draft), model = pick(at->rng, draft->is.crowds & ~just(0));
    *edit_gate(draft, delivery_of(listeners)) = draft->gate[delivery_of(model)];
    draft->is.live |= just(delivery_of(listeners));
    return transfer(at, listeners);
}

/* The protocol stays the same, but its halves can now be edited apart. */
static bool split_crowd(const Site *at) {
    Draft *draft = at->draft;
    int twin = spare_crowd(draft), size = draft->is.size[at->crowd];
    if (!twin || size < 2) return false;
    EACH (slot, gates_in(draft)) {
        if (!((draft->gate[slot].reads | just(slot)) & slots_of(at->crowd))) continue;
        Gate *gate = edit_gate(draft, slot);
        EACH_TERM (T, gate)
            T->inputs |= (T->inputs >> at->crowd * STRIDE & slots_of(0)) << twin * STRIDE;
    }
    EACH (slot, gates_at(draft, at->crowd))
        *edit_gate(draft, twin * STRIDE + slot % STRIDE) = draft->gate[slot];
    int nodes = rng_coin(at->rng) ? 1 : 1 + rng_below(at->rng, size - 1);
    resize(draft, twin, nodes), resize(draft, at->crowd, size - nodes);
    return true;
}

/* Edits of one gate. */

static bool toggle_input(const Site *at) {
    Term *T = edit_term(at);
    Set inputs = T->inputs ^ one_of(at, free_inputs(at));
    return set_inputs(at, T, inputs, draw_response(at)), true;
}

static bool swap_input(const Site *at) {
    Term *T = edit_term(at);
    Set choices = rng_chance(at->rng, 0.7f) ? free_inputs(at) : signals_in(at->draft);
    Set gained = one_of(at, choices & ~T->inputs), lost = one_of(at, T->inputs);
    return set_inputs(at, T, T->inputs ^ gained ^ lost, draw_response(at)), gained;
}

static bool toggle_double(const Site *at) {
    Term *T = edit_term(at);
    Set input = one_of(at, T->inputs);
    respond(at, T, draw_response(at), (T->doubled & input ? -1 : 1) * mass(at->draft, input));
    return T->doubled ^= input, true;
}

static bool change_count(const Site *at) {
    return edit_term(at)->count += draw_sign(at->rng), true;
}

static bool change_like_counts(const Site *at) {
    Term model = at->draft->gate[at->slot].term[at->term];
    int change = draw_sign(at->rng);
    EACH (slot, gates_in(at->draft))
        EACH_TERM (T, &at->draft->gate[slot])
            if (T->inputs == model.inputs && T->count == model.count)
                edit_gate(at->draft, slot), T->count += change;
    return true;
}

static bool toggle_relay(const Site *at) {
    return edit_term(at)->relay ^= 1, !has(DELIVERIES, at->slot);
}

static inline bool append_or_replace(const Site *at, Term term) {
    if (rng_coin(at->rng)) return append(edit_gate(at->draft, at->slot), term);
    return *edit_term(at) = term, true;
}

static bool new_term(const Site *at) {
    return append_or_replace(at, draw_term(at));
}

static bool drop_term(const Site *at) {
    Gate *gate = edit_gate(at->draft, at->slot);
    gate->term[at->term] = gate->term[--gate->terms];
    return gate->terms;
}

static bool borrow_term(const Site *at) {
    Gate gate =
        draw_gate(at, rng_chance(at->rng, 0.4f) ? gates_at(at->draft, at->crowd) : gates_in(at->draft));
    Term term = gate.term[rng_below(at->rng, gate.terms)];
    term.relay |= rng_coin(at->rng);
    if (rng_chance(at->rng, 0.3f)) term.count += draw_sign(at->rng);
    return append_or_replace(at, term);
}

static bool borrow_gate(const Site *at) {
    Gate gate = draw_gate(at, gates_in(at->draft) & (has(DELIVERIES, at->slot) ? DELIVERIES : ~DELIVERIES));
    return *edit_gate(at->draft, at->slot) = gate, true;
}

static bool shortcut(const Site *at) {
    return append_or_replace(at, term_over(at->draft, at->rng, one_of(at, signals_in(at->draft))));
}

/* In the order of tactics.py. The first CROWD_EDITS apply to a crowd, and the others to a gate. */
enum { CROWD_EDITS = 13 };
static bool (*const EDITS[EDIT_KINDS])(const Site *) = {
    drop_message,  add_message,  swap_message, lean_on_message, withdraw_signal, spread_signal,
    merge_signals, new_signal,   hear_least,   copy_crowd,      move_nodes,      retire_nodes,
    split_crowd,   toggle_input, swap_input,   toggle_double,   change_count,    change_like_counts,
    toggle_relay,  new_term,     drop_term,    borrow_term,     borrow_gate,     shortcut};

/* Applies one edit somewhere among the slots of `region`. False if the result cannot be right. */
static inline bool apply_edit(Draft *draft, Rng *rng, int kind, Set region, Set favoured) {
    Set slots = region & gates_in(draft) & (kind < CROWD_EDITS ? DELIVERIES : ~draft->is.derived);
    if (!slots) return false;
    Site at = {draft, rng, .slot = pick(rng, slots), .favoured = favoured};
    at.crowd = crowd_of(at.slot);
    if (kind < CROWD_EDITS)
        at.heard = __builtin_ctzll(one_of(&at, draft->is.hears[at.crowd]));
    else
        at.term = rng_below(rng, draft->gate[at.slot].terms);
    return EDITS[kind](&at) && draft->unsettled && settle(draft);
}
