/* The reduced successor function. */

enum { NOTHING = -1 }; /* in place of a Goal: the state shows no violation */

/* With no question left: whether one run agrees with every answer. If so, it is left in `choices`. */
static bool settle_run(const Outlook *look) {
    const Space *space = look->space;
    Choices *choices = look->choices;
    if (ruled_out_by_least(look) || ruled_out_by_most(look)) return false;
    choices->given = choices->allowed;
    for (int type = 0; type < space->types; type++) {
        choices->lock[0][type] = look->surely_zero[type];
        choices->lock[1][type] = ~look->surely_zero[type];
    }
    Spread run[2];
    return run_in_order(space, choices, run, NULL);
}

/* Closes the state by a sweep, or emits the answers to one question. Returns false if none is open. */
static bool follow_up(const Outlook *look, Sink *sink) {
    bool sweeps = sink && look->space->order[branch_of(look->choices)] & SWEEP_FIRST;
    return (sweeps && swept_clean(look->space, look->choices, &sink->swept)) || decide(look, sink);
}

/* Emits a state's successors, or returns the goal that it reaches and leaves the run that does so in
 * `choices`. */
static int expand_decisions(const Space *space, uint8_t *state, bool initial, Choices *choices, Sink *sink) {
    Outlook look; /* too large to clear for each state */
    look.space = space;
    look.state = state;
    look.choices = choices;
    if (initial && choices->faulty.liars & ORIGIN) emit_flipped(space, sink, state, space->consistency, 0, 1);
    bool open = find_bounds(&look, space->stage >= BOUNDS);
    if (initial && integrity_is_violated(&look)) {
        memset(choices->lock[1], 0xff, sizeof choices->lock[1]);
        return INTEGRITY;
    }
    if (!open || follow_up(&look, sink) || !settle_run(&look)) return NOTHING;
    return choices->consistency ? CONSISTENCY : FINAL;
}
