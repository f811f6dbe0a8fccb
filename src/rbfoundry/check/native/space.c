/* Lays a protocol out: its rules' targets, its channels, its interchangeable nodes and the bits of a state. */

static Nodes targets_of(const Space *space, const Rule *rule, int node) {
    if (!rule->next) return rule->to;
    Nodes targets = 0;
    for (int step = 1; step < space->n && size_of(targets) < rule->next; step++)
        targets |= rule->to & only((uint32_t)((node + step) % space->n));
    return targets;
}

static void tell_apart(Nodes *twins, int n, Nodes set) {
    for (int node = 0; node < n; node++) twins[node] &= set >> node & 1 ? set : ~set;
}

static const uint32_t *read_rule(Space *space, int index, const uint32_t *code) {
    Rule *rule = &space->rule[index];
    *rule = (Rule){.at = code[0], .action = (int)code[1], .type = (int)code[2], .to = code[3], .next = (int)code[4],
                   .tests = (int)code[5], .effect = index};
    rule->writes = rule->action == DELIVER ? DELIVERY : 1u << rule->type;
    code += 6;
    for (int t = 0; t < rule->tests; t++, code += 3) {
        rule->test[t] = (Test){.type = (int)code[0], .count = (int)code[1], .senders = code[2]};
        rule->reads |= 1u << code[0];
        tell_apart(space->twins, space->n, code[2]);
    }
    tell_apart(space->twins, space->n, rule->at);
    tell_apart(space->twins, space->n, rule->to);
    EACH(node, rule->action == DELIVER ? 0 : rule->at) {
        rule->targets[node] = targets_of(space, rule, (int)node);
        if (!rule->targets[node]) rule->at &= ~only(node); /* with nobody to send to, it takes no lock */
    }
    if (rule->action == SEND) space->has_lock[rule->type] |= rule->at;
    return code;
}

static uint32_t bits_for(uint32_t largest) { return largest ? 32 - (uint32_t)__builtin_clz(largest) : 0; }

static Field new_field(uint32_t *used, Nodes nodes, uint32_t planes) {
    uint32_t first = nodes ? (uint32_t)__builtin_ctz(nodes) : 0;
    Field field = {*used, first, bits_for(nodes) - first, planes};
    *used += field.bits * planes;
    return field;
}

static bool adds_nothing(const Rule *rule, const Rule *after) {
    if (rule->writes != after->writes) return false;
    return after->next ? rule->to == after->to && rule->next && rule->next <= after->next : !(rule->to & ~after->to);
}

static void add_effect(Space *space, int index, uint32_t *used) {
    Rule *first = &space->rule[index], *end = space->rule + space->rules;
    Nodes at = 0;
    for (Rule *rule = space->rule; rule < end; rule++) {
        if (!adds_nothing(first, rule)) continue;
        rule->covers.index[rule->covers.count++] = (uint16_t)index;
        if (rule->action == first->action && adds_nothing(rule, first)) rule->effect = index, at |= rule->at;
    }
    first->fate = new_field(used, space->stage == LITERAL ? 0 : at, 2);
}

static bool implies(const Rule *rule, const Rule *other) {
    for (const Test *needed = other->test; needed < other->test + other->tests; needed++) {
        bool met = false;
        for (const Test *test = rule->test; test < rule->test + rule->tests; test++) {
            int outsiders = size_of(test->senders & ~needed->senders);
            met |= test->type == needed->type && test->count - outsiders >= needed->count;
        }
        if (!met) return false;
    }
    return other->tests;
}

static void add_implications(Space *space, Rule *rule) {
    rule->alone = rule->at;
    for (const Rule *other = space->rule; other < space->rule + space->rules; other++) {
        if (other == rule || !(other->at & rule->at)) continue;
        if (implies(rule, other)) rule->implies.index[rule->implies.count++] = (uint16_t)(other - space->rule);
        if (other->effect == rule->effect && !implies(other, rule)) rule->alone &= ~other->at;
    }
}

static void add_channel(Space *space, int type, Nodes senders, int faults, uint32_t *used) {
    int largest_count = 0;
    Nodes receivers = 0;
    bool shared = false; /* whether some trigger could do without this channel's help by leaning on another's */
    for (Rule *rule = space->rule; rule < space->rule + space->rules; rule++)
        for (Test *test = rule->test; test < rule->test + rule->tests; test++)
            if (test->type == type && test->senders & senders) {
                test->channels |= 1u << (space->channels - space->first_channel[type]);
                if (test->count > largest_count) largest_count = test->count;
                receivers |= rule->at;
                shared |= rule->tests > 1 || test->senders != senders;
            }
    if (!largest_count) return;
    int cap = faults < size_of(senders) ? faults : size_of(senders);
    if (largest_count < cap) cap = largest_count;
    if (space->stage == LITERAL) receivers = 0;
    Channel *channel = &space->channel[space->channels++];
    *channel = (Channel){.type = type, .cap = cap, .senders = senders};
    channel->given = new_field(used, receivers, shared ? bits_for((uint32_t)cap) : 0);
    channel->withheld = new_field(used, receivers, bits_for((uint32_t)cap));
}

static void add_type(Space *space, int type, int liars, int crashes, uint32_t *used) {
    Nodes alike[MAX_NODES], relayers = 0, ringers = 0;
    for (int node = 0; node < space->n; node++) alike[node] = space->everyone;
    for (const Rule *rule = space->rule; rule < space->rule + space->rules; rule++) {
        for (int t = 0; t < rule->tests; t++)
            if (rule->test[t].type == type) tell_apart(alike, space->n, rule->test[t].senders);
        if (rule->writes != 1u << type) continue;
        if (rule->action == RELAY && liars) relayers |= rule->at & space->has_lock[type];
        if (rule->next) ringers |= rule->at;
    }
    for (Rule *rule = space->rule; rule < space->rule + space->rules; rule++)
        if (rule->reads >> type & 1) rule->ringers |= ringers;
    space->lock[type] = new_field(used, space->stage == LITERAL ? space->everyone : relayers, 2);
    EACH(node, space->everyone)
        if (first_of(alike[node]) == only(node)) add_channel(space, type, alike[node], liars + crashes, used);
    space->first_channel[type + 1] = space->channels;
}

Space *space_new(int n, int types, int liars, int crashes, bool uniform, int stage, const uint32_t *code, int rules,
                 const Placement *placements, uint32_t placement_count, const uint64_t *weights) {
    Space *space = calloc(1, sizeof *space);
    if (!space) return NULL;
    space->n = n, space->types = types, space->uniform = uniform, space->stage = stage, space->rules = rules;
    space->placements = placements, space->placement_count = placement_count, space->weights = weights;
    space->everyone = (Nodes)((1ull << n) - 1);
    for (int node = 0; node < n; node++) space->twins[node] = node ? space->everyone & ~only(0) : only(0);
    for (int index = 0; index < rules; index++) code = read_rule(space, index, code);

    uint32_t used = 0;
    space->placement = new_field(&used, (placement_count - 1) | 1, 1);
    space->consistency = new_field(&used, stage != LITERAL, 1);
    for (int index = 0; index < rules; index++)
        if (space->rule[index].effect == index) add_effect(space, index, &used);
    for (int index = 0; index < rules && stage == FULL; index++) add_implications(space, &space->rule[index]);
    for (int type = 0; type < types; type++) add_type(space, type, liars, crashes, &used);
    if (stage == LITERAL) {
        space->received = new_field(&used, space->everyone, (uint32_t)(n * types * 2));
        space->sent = new_field(&used, space->everyone, (uint32_t)(n * types * 2));
        space->delivered = new_field(&used, space->everyone, 2);
    }
    space->width = used <= 64 ? 8 : (used + 7) / 8;
    return space;
}

size_t space_width(const Space *space) { return space->width; }

/* An initial state is a placement and nothing else. */
static void emit_initial(const Space *space, Sink *sink) {
    uint8_t state[MAX_WIDTH];
    memset(state, 0, space->width + 8);
    for (uint32_t index = 0; index < space->placement_count; index++)
        emit_flipped(space, sink, state, space->placement, 0, index);
}

/* `state` is followed by 8 zero bytes. */
static bool is_initial(const Space *space, const uint8_t *state) {
    uint64_t bits = word_at(state) >> space->placement.bits;
    for (size_t at = 8; at < space->width && !bits; at += 8) bits = word_at(state + at);
    return !bits;
}

/* Copies a state to where it can be edited and reads its placement. A damaged state may have none. */
static bool open_state(const Space *space, const uint8_t *packed, uint8_t *state, Choices *choices) {
    copy_state(state, packed, space->width);
    memset(state + space->width, 0, 8);
    uint32_t index = plane_of(state, space->placement, 0);
    if (index >= space->placement_count) return false;
    choices->faulty = space->placements[index];
    choices->correct = space->everyone & ~choices->faulty.liars & ~choices->faulty.crashers;
    choices->counted = choices->correct | (space->uniform ? choices->faulty.crashers : 0);
    return true;
}
