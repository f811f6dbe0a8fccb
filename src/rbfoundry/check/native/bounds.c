/* What follows from the decisions in a state: the most that value 1 can do, and the least and the most that
   value 0 does. A state whose bounds leave no room for a violation needs no successors. */

typedef struct {
    const Space *space;
    uint8_t *state;
    Choices *choices;
    Nodes contested[MAX_TYPES];   /* the locks that value 1 can still take */
    Nodes surely_zero[MAX_TYPES]; /* the locks that it cannot */
    Nodes assumed[MAX_RULES];     /* where a rule is taken to hold, because of a promise */
    Nodes bound[MAX_RULES];       /* where it must not hold: it is never to fire, and no lock can excuse it */
    Nodes barred[MAX_RULES];      /* where it does not fire */
    Spread forged, least, most;
} Outlook;

/* The sender that a plane of faulty messages stands for at a node. */
static Nodes sender_of(const Choices *choices, uint32_t plane, uint32_t node) {
    return first_of(unsure_at(choices, node) & ~first_few(unsure_at(choices, node), (int)plane));
}

static void read_help(const Space *space, const uint8_t *state, Choices *choices, int index) {
    const Type *type = &space->type[index];
    Nodes *given = choices->given.senders[index];
    Nodes *allowed = choices->allowed.senders[index];
    fill_row(space, allowed, ALL_NODES);
    fill_row(space, given, choices->consistency ? ALL_NODES : choices->correct);
    EACH (node, choices->faulty.crashers | choices->severed)
        given[node] = has(choices->helped, node) ? ALL_NODES : ~unsure_at(choices, node);
    for (uint32_t plane = 0; plane < type->withheld.planes; plane++) {
        EACH (node, plane < type->given.planes ? plane_of(state, type->given, plane) : 0)
            given[node] |= sender_of(choices, plane, node);
        EACH (node, plane_of(state, type->withheld, plane))
            allowed[node] &= ~sender_of(choices, plane, node);
    }
}

static void read_choices(const Space *space, const uint8_t *state, Choices *choices) {
    choices->consistency = plane_of(state, space->consistency, 0);
    /* Help can only hurt the adversary by obliging a correct node to act in a final state. */
    choices->helped = choices->consistency ? space->everyone : choices->faulty.crashers;
    choices->rivalry[UNRIVALLED] = 0;
    choices->rivalry[RIVALLED] = 0;
    for (int type = 0; type < space->types; type++) {
        EACH (value, BOTH)
            choices->lock[value][type] = plane_of(state, space->type[type].lock, value);
        EACH (answer, BOTH)
            choices->rivalry[answer] |= plane_of(state, space->type[type].rivalry, answer) << type;
        if (has(choices->rivalry[UNRIVALLED], type)) choices->lock[0][type] = ALL_NODES;
        read_help(space, state, choices, type);
    }
    for (int index = 0; index < space->rules; index++) {
        const Rule *rule = &space->rule[index];
        bool is_effect = rule->effect == index;
        choices->fate[PROMISED][index] = is_effect ? plane_of(state, rule->fate, PROMISED) : 0;
        choices->fate[NEVER][index] = is_effect ? plane_of(state, rule->fate, NEVER) : 0;
        if (rule->action == SEND) choices->lock[0][rule->type] |= choices->fate[PROMISED][index];
    }
}

/* Where a rule may hold and yet not fire, because value 1 took its lock. */
static Nodes excusable(const Outlook *look, const Rule *rule) {
    return rule->action == SEND ? look->contested[rule->type] : 0;
}

static void draw_consequences(Outlook *look) {
    const Space *space = look->space;
    const Nodes *promised = look->choices->fate[PROMISED];
    const Nodes *never = look->choices->fate[NEVER];
    for (int index = 0; index < space->rules; index++) {
        const Rule *rule = &space->rule[index];
        look->assumed[index] = promised[rule->effect];
        look->barred[index] = never[rule->effect];
        look->bound[index] =
            rule->at & ~look->choices->faulty.liars & never[rule->effect] & ~excusable(look, rule);
    }
    for (int index = 0; index < space->rules; index++) {
        const Rule *rule = &space->rule[index];
        for (int implied = 0; implied < rule->implies.count; implied++) {
            int other = rule->implies.index[implied];
            look->assumed[other] |= promised[rule->effect] & rule->alone;
            look->barred[index] |= look->bound[other];
        }
    }
}

static void spread_forged(Outlook *look) {
    const Space *space = look->space;
    const Choices *choices = look->choices;
    Nodes not_zero[MAX_TYPES];
    for (int type = 0; type < space->types; type++)
        not_zero[type] = ~choices->lock[0][type];
    start_spread(space, choices, 1, &look->forged);
    Limits limits = {.may_send = not_zero};
    /* With a lying origin, only the search for two values cares whether value 1 is delivered. */
    if (choices->faulty.liars & ORIGIN && !choices->consistency)
        spread_sends(space, choices, limits, &look->forged);
    else if (choices->faulty.liars)
        run_spread(space, choices, limits, &look->forged);
    for (int type = 0; type < space->types; type++) {
        look->contested[type] = space->type[type].has_lock & look->forged.sent[type] & not_zero[type];
        look->surely_zero[type] = ~choices->lock[1][type] & ~look->contested[type];
    }
}

static void spread_least(Outlook *look) {
    Limits obliged = {.help = &look->choices->given,
                      .may_send = look->surely_zero,
                      .assumed = look->assumed,
                      .barred = look->barred};
    start_spread(look->space, look->choices, 0, &look->least);
    run_spread(look->space, look->choices, obliged, &look->least);
}

static void spread_most(Outlook *look) {
    Nodes not_one[MAX_TYPES];
    for (int type = 0; type < look->space->types; type++)
        not_one[type] = ~look->choices->lock[1][type];
    Limits allowed = {.help = &look->choices->allowed, .may_send = not_one, .barred = look->barred};
    start_spread(look->space, look->choices, 0, &look->most);
    run_spread(look->space, look->choices, allowed, &look->most);
}

/* Three ways in which a state contradicts itself, so that no run agrees with it. */

static bool a_never_is_broken(const Outlook *look) {
    for (int index = 0; index < look->space->rules; index++)
        if (holds(&look->least, &look->space->rule[index], &look->choices->given, look->bound[index]))
            return true;
    return false;
}

static bool a_promise_is_out_of_reach(const Outlook *look) {
    for (int effect = 0; effect < look->space->rules; effect++)
        if (look->choices->fate[PROMISED][effect] & ~look->most.fired[effect]) return true;
    return false;
}

static bool a_lock_is_out_of_reach(const Outlook *look) {
    for (int type = 0; type < look->space->types; type++)
        if (look->choices->lock[1][type] & ~look->contested[type]) return true;
    EACH (type, look->choices->rivalry[RIVALLED])
        if (!look->contested[type]) return true;
    return false;
}

/* The properties, as far as the bounds settle them for every run of the state. */

/* Validity and totality both hold if no correct node is left out. */
static bool every_correct_node_delivers(const Outlook *look) {
    return !(look->choices->correct & ~look->least.delivers);
}

/* They also hold if nobody need deliver: the origin is faulty, and no delivery that counts can happen. */
static bool no_delivery_is_owed(const Outlook *look) {
    return !(look->choices->correct & ORIGIN) && !(look->most.delivers & look->choices->counted);
}

/* Consistency holds unless one node can deliver 0 and another can deliver 1. */
static bool consistency_holds(const Outlook *look) {
    Nodes zero = look->most.delivers & look->choices->counted;
    Nodes one = look->forged.delivers & look->choices->counted;
    return !zero || !one || size_of(zero | one) < 2;
}

static bool integrity_is_violated(const Outlook *look) {
    return !(look->choices->faulty.liars & ORIGIN) && look->forged.delivers & look->choices->counted;
}

static bool ruled_out_by_least(const Outlook *look) {
    return a_never_is_broken(look) || (!look->choices->consistency && every_correct_node_delivers(look));
}

static bool ruled_out_by_most(const Outlook *look) {
    if (a_lock_is_out_of_reach(look) || a_promise_is_out_of_reach(look)) return true;
    return look->choices->consistency ? consistency_holds(look) : no_delivery_is_owed(look);
}

/* Works out the bounds of the state. With `prune`, stops and returns false once they rule a violation out. */
static bool find_bounds(Outlook *look, bool prune) {
    read_choices(look->space, look->state, look->choices);
    spread_forged(look);
    draw_consequences(look);
    spread_least(look);
    if (prune && ruled_out_by_least(look)) return false;
    spread_most(look);
    return !prune || !ruled_out_by_most(look);
}
