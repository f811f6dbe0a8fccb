/* The reduced successor function. A state holds what is decided about the last state of a run: which nodes
   send value 0, which node goes without a delivery, and where faulty messages must be held back. Every other
   step follows from those. docs/checker.md gives the argument for each part. */

enum { NOTHING = -1 }; /* in place of a Goal: the state shows no violation */

/* A state, with the most that value 1 can do from it, and the least and the most that value 0 does. */
typedef struct {
    const Space *space;
    uint8_t *state;
    Choices *choices;
    Sink *sink;
    Nodes contested[MAX_TYPES]; /* the locks that value 1 can still take */
    Nodes assumed[MAX_RULES];   /* where a rule is taken to hold, because of a promise */
    Nodes bound[MAX_RULES];     /* where it must not hold: it is never to fire, and no lock can excuse it */
    Nodes barred[MAX_RULES];    /* where it does not fire */
    Spread forged, least, most;
} Outlook;

static Counts read_counts(const uint8_t *state, Field field) {
    Counts counts = all_at(0);
    for (uint32_t plane = 0; plane < field.planes; plane++) {
        Nodes nodes = plane_of(state, field, plane);
        if (nodes) counts = plus(counts, counts_at(nodes, 1 << plane));
    }
    return counts;
}

/* Emits the state in which `nodes`, which all hold `before` in this field, hold `after`. */
static void emit_count(Outlook *look, Field field, Nodes nodes, int before, int after) {
    uint32_t planes = (uint32_t)(before ^ after) & ((1u << field.planes) - 1);
    uint8_t *successor = emit(look->space, look->sink, look->state);
    EACH(plane, successor ? planes : 0) flip(successor, field, plane, nodes);
}

static void read_choices(const Space *space, const uint8_t *state, Choices *choices) {
    choices->consistency = plane_of(state, space->consistency, 0);
    for (int type = 0; type < space->types; type++)
        EACH(value, BOTH) choices->lock[value][type] = plane_of(state, space->lock[type], value);
    for (int index = 0; index < space->rules; index++) {
        const Rule *rule = &space->rule[index];
        EACH(fate, BOTH) choices->fate[fate][index] = plane_of(state, rule->fate, fate);
        if (rule->action == SEND) choices->lock[0][rule->type] |= choices->fate[PROMISED][index];
    }
    /* Help can only hurt the adversary by obliging a correct node to act in a final state. */
    choices->helped = choices->consistency ? space->everyone : choices->faulty.crashers;
    for (int c = 0; c < space->channels; c++) {
        const Channel *channel = &space->channel[c];
        choices->given[c] = read_counts(state, channel->given);
        if (choices->helped) choices->given[c] = plus(choices->given[c], counts_at(choices->helped, channel->cap));
        choices->allowed[c] = minus(all_at(channel->cap), read_counts(state, channel->withheld));
    }
}

static Nodes agreeing(const Outlook *look, Field field, uint32_t node) {
    Nodes same = ~(Nodes)0;
    for (uint32_t plane = 0; plane < field.planes; plane++) {
        Nodes set = plane_of(look->state, field, plane);
        same &= set >> node & 1 ? set : ~set;
    }
    return same;
}

/* The nodes that could swap places with `node` as far as this rule, and the rules tied to it, can tell. */
static Nodes peers_of(const Outlook *look, const Rule *start, uint32_t node) {
    const Space *space = look->space;
    const Choices *choices = look->choices;
    if (space->stage < SYMMETRY) return only(node);
    Nodes peers = space->twins[node] & (choices->correct >> node & 1 ? choices->correct : choices->faulty.crashers);
    uint32_t writes = start->writes, reads = 0;
    for (bool grew = true; grew;) {
        grew = false;
        for (const Rule *rule = space->rule; rule < space->rule + space->rules; rule++) {
            uint32_t remembers = choices->helped >> node & 1 ? 0 : rule->reads;
            if (!(rule->at >> node & 1) || !(rule->writes & writes || remembers & reads)) continue;
            if (rule->next || rule->ringers & ~choices->faulty.liars) return only(node);
            grew |= rule->writes & ~writes || remembers & ~reads;
            writes |= rule->writes, reads |= remembers;
            peers &= agreeing(look, space->rule[rule->effect].fate, node);
        }
    }
    EACH(type, writes & ~DELIVERY) peers &= agreeing(look, space->lock[type], node);
    EACH(type, reads)
        for (int c = space->first_channel[type]; c < space->first_channel[type + 1]; c++)
            peers &= agreeing(look, space->channel[c].given, node) & agreeing(look, space->channel[c].withheld, node);
    return peers;
}

static Nodes excusable(const Outlook *look, const Rule *rule) {
    return rule->action == SEND ? look->contested[rule->type] : 0;
}

static void draw_consequences(Outlook *look) {
    const Space *space = look->space;
    const Nodes *promised = look->choices->fate[PROMISED], *never = look->choices->fate[NEVER];
    for (int index = 0; index < space->rules; index++) {
        const Rule *rule = &space->rule[index];
        look->assumed[index] = promised[rule->effect], look->barred[index] = never[rule->effect];
        look->bound[index] = rule->at & never[rule->effect] & ~excusable(look, rule);
    }
    for (int index = 0; index < space->rules; index++) {
        const Rule *rule = &space->rule[index];
        for (const uint16_t *other = rule->implies.index; other < rule->implies.index + rule->implies.count; other++) {
            look->assumed[*other] |= promised[rule->effect] & rule->alone;
            look->barred[index] |= look->bound[*other];
        }
    }
}

/* Each decision has two outcomes: it goes one way at the first of some peers, or the other way at all of them. */
static bool decide_each(Outlook *look, const Rule *rule, Nodes nodes, Field field, uint32_t way) {
    EACH(node, look->space->stage >= ORDER ? first_of(nodes) : nodes) {
        Nodes peers = peers_of(look, rule, node);
        EACH(plane, BOTH)
            emit_flipped(look->space, look->sink, look->state, field, plane, plane == way ? first_of(peers) : peers);
    }
    return nodes;
}

/* Whether a node sends what it could, but need not. One with all the help there is can only lose a lock. */
static bool decide_sends(Outlook *look) {
    const Space *space = look->space;
    const Choices *choices = look->choices;
    bool decided = false;
    for (const Rule *rule = space->rule; rule < space->rule + space->rules; rule++) {
        if (rule->action == DELIVER) continue;
        Nodes open = rule->at & look->most.fired[rule->effect] & ~look->least.fired[rule->effect];
        open &= ~choices->fate[PROMISED][rule->effect] & ~choices->fate[NEVER][rule->effect];
        open &= ~choices->helped | excusable(look, rule);
        decided |= decide_each(look, rule, open, space->rule[rule->effect].fate, PROMISED);
        if (decided && space->stage >= ORDER) break;
    }
    return decided;
}

/* Which correct node is left without a delivery, unless one already is. */
static bool decide_victim(Outlook *look) {
    const Space *space = look->space;
    if (look->choices->consistency || look->choices->correct & ~look->most.delivers) return false;
    for (const Rule *rule = space->rule; rule < space->rule + space->rules; rule++) {
        Nodes open = rule->action == DELIVER ? rule->at & look->choices->correct & ~look->least.delivers : 0;
        if (decide_each(look, rule, first_of(open), space->rule[rule->effect].fate, NEVER)) return true;
    }
    return false;
}

/* Whether `node` gets the last faulty message that this channel could still give it. */
static bool decide_message(Outlook *look, const Rule *rule, uint32_t node, int c) {
    const Channel *channel = &look->space->channel[c];
    int given = count_at(&look->choices->given[c], node), allowed = count_at(&look->choices->allowed[c], node);
    int offered = count_at(&look->least.inbox[c].offered, node), last = offered < allowed ? offered : allowed;
    if (last <= given) return false;
    Nodes peers = peers_of(look, rule, node);
    if (channel->given.planes) emit_count(look, channel->given, first_of(peers), given, last);
    emit_count(look, channel->withheld, peers, channel->cap - allowed, channel->cap - (last - 1));
    return true;
}

/* What to hold back from a node at which all the help that is allowed would make a bound rule hold. */
static bool decide_help(Outlook *look) {
    const Space *space = look->space;
    for (int index = 0; index < space->rules; index++) {
        const Rule *rule = &space->rule[index];
        EACH(node, first_of(holds(space, &look->least, rule, look->choices->allowed, look->bound[index])))
            for (const Test *test = rule->test; test < rule->test + rule->tests; test++)
                EACH(member, test->channels)
                    if (decide_message(look, rule, node, space->first_channel[test->type] + (int)member)) return true;
    }
    return false;
}

/* Which value takes the lock at a node that relays 0, and could send 1. */
static bool decide_lock(Outlook *look) {
    const Space *space = look->space;
    for (const Rule *rule = space->rule; rule < space->rule + space->rules; rule++) {
        if (rule->action != RELAY) continue;
        Nodes open = look->most.sent[rule->type] & look->contested[rule->type] & ~look->choices->lock[1][rule->type];
        if (decide_each(look, rule, first_of(rule->at & open), space->lock[rule->type], 0)) return true;
    }
    return false;
}

/* Whether the least that value 0 does already breaks a decision, or leaves nobody without a delivery. */
static bool too_much(const Outlook *look) {
    const Space *space = look->space;
    for (int index = 0; index < space->rules; index++)
        if (holds(space, &look->least, &space->rule[index], look->choices->given, look->bound[index])) return true;
    return !look->choices->consistency && !(look->choices->correct & ~look->least.delivers);
}

/* Whether the most that the two values can do falls short of a decision, or of a violation. */
static bool too_little(const Outlook *look) {
    const Choices *choices = look->choices;
    for (int type = 0; type < look->space->types; type++)
        if (choices->lock[1][type] & ~look->contested[type]) return true;
    for (int effect = 0; effect < look->space->rules; effect++)
        if (choices->fate[PROMISED][effect] & ~look->most.fired[effect]) return true;
    Nodes zero = look->most.delivers & choices->counted, one = look->forged.delivers & choices->counted;
    if (choices->consistency) return !zero || !one || size_of(zero | one) < 2;
    return !zero && !(choices->correct & only(0));
}

/* Emits a state's successors, or returns the goal that it reaches and leaves the run that does so in `choices`. */
static int expand_decisions(const Space *space, uint8_t *state, bool initial, Choices *choices, Sink *sink) {
    Outlook look;
    Nodes not_zero[MAX_TYPES], not_one[MAX_TYPES], surely_zero[MAX_TYPES];
    bool origin_lies = choices->faulty.liars & only(0), bounds = space->stage >= BOUNDS;
    look.space = space, look.state = state, look.choices = choices, look.sink = sink;
    read_choices(space, state, choices);
    if (initial && origin_lies) emit_flipped(space, sink, state, space->consistency, 0, 1);

    for (int type = 0; type < space->types; type++) not_zero[type] = ~choices->lock[0][type];
    start_spread(space, choices, 1, &look.forged);
    if (choices->faulty.liars) run_spread(space, choices, (Limits){.may_send = not_zero}, &look.forged);
    if (initial && !origin_lies && look.forged.delivers & choices->counted) {
        memset(choices->lock[1], 0xff, sizeof choices->lock[1]);
        return INTEGRITY;
    }
    for (int type = 0; type < space->types; type++) {
        look.contested[type] = space->has_lock[type] & look.forged.sent[type] & not_zero[type];
        not_one[type] = ~choices->lock[1][type];
        surely_zero[type] = not_one[type] & ~look.contested[type];
    }

    draw_consequences(&look);
    start_spread(space, choices, 0, &look.least);
    Limits obliged = {choices->given, surely_zero, .assumed = look.assumed, .barred = look.barred};
    run_spread(space, choices, obliged, &look.least);
    if (bounds && too_much(&look)) return NOTHING;
    start_spread(space, choices, 0, &look.most);
    run_spread(space, choices, (Limits){choices->allowed, not_one, .barred = look.barred}, &look.most);
    if (bounds && too_little(&look)) return NOTHING;

    if (decide_sends(&look) || decide_victim(&look) || decide_help(&look) || decide_lock(&look)) return NOTHING;
    if (too_much(&look) || too_little(&look)) return NOTHING;
    memcpy(choices->given, choices->allowed, (size_t)space->channels * sizeof(Counts));
    for (int type = 0; type < space->types; type++)
        choices->lock[0][type] = surely_zero[type], choices->lock[1][type] = ~surely_zero[type];
    Spread run[2];
    if (!run_in_order(space, choices, run, NULL)) return NOTHING;
    return choices->consistency ? CONSISTENCY : FINAL;
}

/* Shrinks a run to a final state: each correct node keeps only the faulty messages that the violation needs. */
static void take_help_away(const Space *space, Choices *choices) {
    Spread run[2];
    for (int c = 0; c < space->channels; c++)
        EACH(node, choices->correct) {
            int8_t *help = (int8_t *)&choices->given[c] + node, enough = *help;
            for (*help = 0; *help < enough; ++*help) {
                if (!run_in_order(space, choices, run, NULL)) continue;
                if (choices->correct & only(0) || run[0].delivers & choices->counted) break;
            }
        }
}
