/* The successor function with no reduction: a state holds every node's received and sent sets, locks and
   delivery, and a successor is one receive, one send to one node, or one delivery. */

static uint32_t box(const Space *space, uint32_t node, int type, uint32_t value) {
    return (node * (uint32_t)space->types + (uint32_t)type) * 2 + value;
}

static bool trigger_holds(const Space *space, const uint8_t *state, const Rule *rule, uint32_t node,
                          uint32_t value) {
    if (!has(rule->at, node)) return false;
    for (const Test *test = rule->test; test < rule->test + rule->tests; test++) {
        Nodes senders = plane_of(state, space->received, box(space, node, test->type, value));
        if (size_of(senders & test->senders) < test->count) return false;
    }
    return rule->tests || value == 0;
}

/* Emits one node's receipts of one message from `senders`. Returns whether there are any. */
static bool emit_receipts(const Space *space, uint8_t *state, uint32_t node, int type, uint32_t value,
                          Nodes senders, Nodes liars, Sink *sink) {
    bool any = false;
    EACH (sender, senders & ~plane_of(state, space->received, box(space, node, type, value))) {
        bool was_sent = plane_of(state, space->sent, box(space, sender, type, value)) >> node & 1;
        if (!was_sent && !has(liars, sender)) continue;
        emit_flipped(space, sink, state, space->received, box(space, node, type, value), only(sender));
        any = true;
    }
    return any;
}

/* Emits the steps with one value that a node owes if it is correct. Returns whether there are any. */
static bool emit_steps(const Space *space, uint8_t *state, const Choices *choices, uint32_t node,
                       uint32_t value, Sink *sink) {
    bool owed = false;
    bool may_deliver = false;
    Nodes may_send[MAX_TYPES] = {0};
    for (const Rule *rule = space->rule; rule < space->rule + space->rules; rule++) {
        if (!trigger_holds(space, state, rule, node, value)) continue;
        if (rule->action == DELIVER)
            may_deliver = true;
        else if (rule->action == RELAY ||
                 !(plane_of(state, space->type[rule->type].lock, !value) >> node & 1))
            may_send[rule->type] |= rule->targets[node];
    }
    for (int type = 0; type < space->types; type++) {
        uint32_t own = box(space, node, type, value);
        owed |= emit_receipts(space, state, node, type, value, ~unsure_at(choices, node), 0, sink);
        Nodes empty_lock = only(node) & ~plane_of(state, space->type[type].lock, 0) &
                           ~plane_of(state, space->type[type].lock, 1);
        EACH (receiver, may_send[type] & ~plane_of(state, space->sent, own)) {
            flip(state, space->type[type].lock, value, empty_lock);
            emit_flipped(space, sink, state, space->sent, own, only(receiver));
            flip(state, space->type[type].lock, value, empty_lock);
            owed = true;
        }
    }
    if (may_deliver &&
        !((plane_of(state, space->delivered, 0) | plane_of(state, space->delivered, 1)) >> node & 1)) {
        emit_flipped(space, sink, state, space->delivered, value, only(node));
        owed = true;
    }
    return owed;
}

/* Describes a violating state by its locks and faulty messages, with `watched` renamed to value 0. */
static int outline(const Space *space, const uint8_t *state, Choices *choices, int goal, uint32_t watched) {
    for (int type = 0; type < space->types; type++) {
        choices->lock[1][type] = plane_of(state, space->type[type].lock, !watched);
        choices->lock[0][type] = ~choices->lock[1][type];
        EACH (node, space->everyone) {
            Nodes received = plane_of(state, space->received, box(space, node, type, watched));
            Nodes taken = ~unsure_at(choices, node);
            EACH (sender, received & ~taken)
                taken |= first_of(on_channel(space, type, sender, unsure_at(choices, node)) & ~taken);
            choices->given.senders[type][node] = taken;
        }
    }
    return goal;
}

static int expand_literal(const Space *space, uint8_t *state, Choices *choices, Sink *sink) {
    Nodes liars = choices->faulty.liars;
    EACH (node, space->everyone & ~liars) /* first, so that a depth-first search tries them last */
        for (int type = 0; type < space->types; type++)
            EACH (value, BOTH)
                emit_receipts(space, state, node, type, value, space->everyone & unsure_at(choices, node),
                              choices->sources[value], sink);
    bool final = true;
    EACH (node, space->everyone & ~liars)
        EACH (value, BOTH)
            if (emit_steps(space, state, choices, node, value, sink) && has(choices->correct, node))
                final = false;

    Nodes zero = plane_of(state, space->delivered, 0) & choices->counted;
    Nodes one = plane_of(state, space->delivered, 1) & choices->counted;
    if (one && !(liars & ORIGIN)) return outline(space, state, choices, INTEGRITY, 0);
    if (zero && one) return outline(space, state, choices, CONSISTENCY, 0);
    bool all_must_deliver = zero || one || choices->correct & ORIGIN;
    if (final && all_must_deliver && choices->correct & ~(zero | one))
        return outline(space, state, choices, FINAL, one != 0);
    return NOTHING;
}
