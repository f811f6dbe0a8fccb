/* Outlines the run behind a violating state, from which witness.py makes a trace. */

static bool still_violates(const Space *space, const Choices *choices) {
    Spread run[2];
    if (!run_in_order(space, choices, run, NULL)) return false;
    return choices->correct & ORIGIN || run[0].delivers & choices->counted;
}

/* Leaves each correct node only the faulty messages on one channel that the violation needs. */
static void take_help_away(const Space *space, Choices *choices, int type, Nodes senders) {
    EACH (node, choices->correct) {
        Nodes *help = &choices->given.senders[type][node];
        Nodes enough = *help;
        *help &= ~(senders & unsure_at(choices, node));
        while (*help != enough && !still_violates(space, choices))
            *help |= first_of(enough & ~*help);
    }
}

static void add_help(const Space *space, Choices *choices, Attack *attack, int type, Nodes senders) {
    if (attack->goal == FINAL) take_help_away(space, choices, type, senders);
    INVARIANT(attack->channels < MAX_CHANNELS);
    Help *help = &attack->channel[attack->channels++];
    *help = (Help){.type = type, .senders = senders};
    EACH (node, space->everyone)
        help->help[node] =
            (uint8_t)size_of(choices->given.senders[type][node] & senders & unsure_at(choices, node));
}

/* Returns false if the state shows no violation. */
bool space_attack(const Space *space, const uint8_t *packed, Attack *attack) {
    uint8_t state[MAX_WIDTH];
    Choices choices;
    if (!open_state(space, packed, state, &choices)) return false;
    attack->goal = expand(space, state, &choices, NULL);
    if (attack->goal == NOTHING) return false;
    attack->faulty = choices.faulty;
    attack->cut = choices.cut;
    attack->counted = choices.counted;
    attack->firings = attack->channels = 0;
    Nodes unsure = space->everyone & (~choices.correct | choices.severed);
    for (int type = 0; type < space->types; type++)
        EACH (sender, unsure) {
            const Channel *channel = &space->type[type].channel[sender];
            bool first = only(sender) == first_of(channel->senders & unsure);
            if (first && channel->largest_count) add_help(space, &choices, attack, type, channel->senders);
        }
    Spread run[2];
    run_in_order(space, &choices, run, attack);
    return true;
}
