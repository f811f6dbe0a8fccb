/* Draws an edit, and repeats it at like nodes. nodes/tactics.py names the edits in the order of MOVES, and
   gives their odds. */

/* Those from FIRST_GATE_MOVE on start from any gate that is free to change, and the rest from
   any node. */
enum { FIRST_GATE_MOVE = 12 };
static bool (*const MOVES[MOVE_KINDS])(const Spot *) = {
    drop_message,  add_message,        swap_message, double_message, undouble_message, withdraw_signal,
    spread_signal, merge_signals,      split_signal, new_signal,     adopt_signal,     copy_node,
    toggle_double, toggle_input,       swap_input,   change_count,   toggle_relay,     new_term,
    drop_term,     change_second_test, borrow_term,  borrow_gate,    shortcut};

/* The gates that were like an edited one get the same edit, as the nodes of a role would. */
static inline void edit_twins(Net *net, int node) {
    Slots untouched = net->wiring_before.live & ~net->touched & ~net->own[0];
    EACH_SLOT (slot, net->touched & net->wiring_before.live) {
        const Gate *was = &net->before[slot];
        EACH_SLOT (twin, untouched & (net->deliveries >> slot & 1 ? net->deliveries : ~net->deliveries)) {
            if (count_of(net->gate[twin].reads) != count_of(was->reads)) continue;
            Gate image = mirrored(net, *was, node, net->owner[twin]);
            if (same_gate(&net->gate[twin], &image))
                *edit_gate(net, twin) = mirrored(net, net->gate[slot], node, net->owner[twin]);
            else if (same_gate(&net->gate[twin], was))
                *edit_gate(net, twin) = net->gate[slot];
        }
    }
}

/* Repeats an edit round the cycles. A node of the core that is in none treats all nodes of a cycle alike. */
static inline void keep_symmetry(Net *net, Rng *rng) {
    Slots edited = net->unsettled, core = one_slot(net->group.core * net->group.stride - 1) * 2 - 1;
    EACH_SLOT (slot, edited & core & ~net->cycled)
        for (int term = 0; term < net->gate[slot].terms; term++)
            for (int test = 0; test < 2; test++) {
                Term *T = &net->gate[slot].term[term];
                Slots from = T->from[test], was = net->before[slot].term[term].from[test];
                T->from[test] = with_rotations(net, from & ~was) | ~with_rotations(net, ~from);
                if (T->from[test] != from)
                    T->count[test && T->count[1]] +=
                        following(rng) * (count_of(T->from[test]) - count_of(from));
            }
    for (Slots waiting = edited & net->cycled; waiting;) {
        Slots place = one_slot(rng_member(rng, waiting));
        Gate gate = net->gate[__builtin_ctzll(place)];
        waiting &= ~with_rotations(net, place);
        for (int turn = 1; turn < net->tactics->cycle; turn++) {
            EACH_TERM (T, &gate)
                T->from[0] = rotated(net, T->from[0]), T->from[1] = rotated(net, T->from[1]);
            *edit_gate(net, __builtin_ctzll(place = rotated(net, place))) = gate;
        }
    }
}

/* Makes one drawn edit within `region`. If it returns false, the caller must undo. */
static inline bool make_move(Net *net, Rng *rng, Slots region, bool twins) {
    int move = net->tactics->moves[rng_next(rng) % ODDS_TABLE];
    bool at_node = move < FIRST_GATE_MOVE;
    Slots choices =
        region & (at_node ? net->deliveries : net->wiring.live & ~net->wiring.forced & ~BROADCAST);
    if (!choices) return false;
    Spot at = {net, rng, .slot = rng_member(rng, choices)};
    at.node = net->owner[at.slot];
    if (at_node) {
        at.heard = rng_member(rng, net->wiring.hears[at.node]);
    } else {
        at.term = rng_below(rng, net->gate[at.slot].terms);
        at.test = (net->gate[at.slot].term[at.term].count[1] > 0) & rng_coin(rng);
    }
    if (!MOVES[move](&at) || !net->unsettled) return false;
    if (twins && at.node && !(net->touched & ~net->own[at.node])) edit_twins(net, at.node);
    if (net->cycled) keep_symmetry(net, rng);
    return settle(net);
}
