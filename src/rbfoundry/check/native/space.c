/* Lays a protocol out: its rules' targets, its channels, its interchangeable nodes and the bits of a state.
 */

static Nodes targets_of(const Space *space, const Rule *rule, int node) {
    if (!rule->next) return rule->to;
    Nodes targets = 0;
    for (int step = 1; step < space->n && size_of(targets) < rule->next; step++)
        targets |= rule->to & only((uint32_t)((node + step) % space->n));
    return targets;
}

static void tell_apart(Nodes *alike, int n, Nodes set) {
    for (int node = 0; node < n; node++)
        alike[node] &= has(set, node) ? set : ~set;
}

/* Returns where the next rule's code begins. */
static const uint32_t *read_rule(Space *space, int index, const uint32_t *code) {
    Rule *rule = &space->rule[index];
    rule->at = *code++;
    rule->action = (int)*code++;
    rule->type = (int)*code++;
    rule->to = *code++;
    rule->next = (int)*code++;
    rule->tests = (int)*code++;
    INVARIANT(rule->type < MAX_TYPES && rule->tests <= MAX_TESTS);
    rule->effect = index;
    rule->writes = rule->action == DELIVER ? DELIVERY : 1u << rule->type;
    for (Test *test = rule->test; test < rule->test + rule->tests; test++) {
        test->type = (int)*code++;
        test->count = (int)*code++;
        test->senders = *code++;
        INVARIANT(test->type < space->types && test->count >= 1);
        test->share = 60 / test->count;
        rule->reads |= 1u << test->type;
    }
    if (rule->action == DELIVER) {
        tell_apart(space->deliver_alike, space->n, rule->at);
        return code;
    }
    INVARIANT(index == space->first_delivery);
    space->first_delivery++;
    EACH (node, rule->at) {
        rule->targets[node] = targets_of(space, rule, (int)node);
        /* With nobody to send to, it takes no lock. */
        if (!rule->targets[node]) rule->at &= ~only(node);
    }
    if (rule->action == SEND) space->type[rule->type].has_lock |= rule->at;
    return code;
}

static uint32_t bits_for(uint32_t largest) {
    return largest ? 32 - (uint32_t)__builtin_clz(largest) : 0;
}

static Field new_field(uint32_t *used, Nodes nodes, uint32_t planes) {
    uint32_t first = nodes ? rank_of(nodes) : 0;
    Field field = {*used, first, bits_for(nodes) - first, planes};
    *used += field.bits * planes;
    return field;
}

/* Whether `rule` sends nothing new at a node that has fired `after`. */
static bool adds_nothing(const Rule *rule, const Rule *after) {
    if (rule->writes != after->writes) return false;
    if (!after->next) return !(rule->to & ~after->to);
    return rule->to == after->to && rule->next && rule->next <= after->next;
}

static void add_effect(Space *space, int index, uint32_t *used) {
    Rule *first = &space->rule[index];
    Nodes at = 0;
    for (Rule *rule = space->rule; rule < space->rule + space->rules; rule++) {
        if (!adds_nothing(first, rule)) continue;
        rule->covers.index[rule->covers.count++] = (uint16_t)index;
        if (rule->action == first->action && adds_nothing(rule, first)) {
            rule->effect = index;
            at |= rule->at;
        }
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
    return other->tests > 0;
}

static void add_implications(Space *space, Rule *rule) {
    rule->alone = rule->at;
    for (const Rule *other = space->rule; other < space->rule + space->rules; other++) {
        if (other == rule || !(other->at & rule->at)) continue;
        if (implies(rule, other))
            rule->implies.index[rule->implies.count++] = (uint16_t)(other - space->rule);
        if (other->effect == rule->effect && !implies(other, rule)) rule->alone &= ~other->at;
    }
}

static Channel channel_of(const Space *space, int type, Nodes senders) {
    Channel channel = {.senders = senders};
    for (const Rule *rule = space->rule; rule < space->rule + space->rules; rule++)
        for (const Test *test = rule->test; test < rule->test + rule->tests; test++) {
            if (test->type != type || !(test->senders & senders)) continue;
            if (test->count > channel.largest_count) channel.largest_count = test->count;
            channel.shared |= rule->tests > 1 || test->senders != senders;
        }
    return channel;
}

static void find_likenesses(const Space *space, Type *type, int index) {
    EACH (node, space->everyone) {
        type->write_alike[node] = type->channel[node].senders;
        type->hear_alike[node] = space->everyone;
        type->read_alike[node] = space->everyone;
    }
    for (const Rule *rule = space->rule; rule < space->rule + space->rules; rule++) {
        if (has(rule->reads, index)) tell_apart(type->read_alike, space->n, rule->at);
        if (!has(rule->writes, index)) continue;
        tell_apart(type->write_alike, space->n, rule->at);
        tell_apart(type->hear_alike, space->n, rule->to);
    }
}

static void add_type(Space *space, int index, int liars, int unsure, uint32_t *used) {
    Nodes alike[MAX_NODES];
    Nodes readers = 0;
    Nodes relayers = 0;
    Nodes ringers = 0;
    Type *type = &space->type[index];
    for (int node = 0; node < space->n; node++)
        alike[node] = space->everyone;
    for (const Rule *rule = space->rule; rule < space->rule + space->rules; rule++) {
        for (const Test *test = rule->test; test < rule->test + rule->tests; test++)
            if (test->type == index) tell_apart(alike, space->n, test->senders);
        if (has(rule->reads, index)) readers |= rule->at;
        if (!has(rule->writes, index)) continue;
        if (rule->action == RELAY && liars) relayers |= rule->at & type->has_lock;
        if (rule->next) ringers |= rule->at;
    }
    for (Rule *rule = space->rule; rule < space->rule + space->rules; rule++)
        if (has(rule->reads, index)) rule->ringers |= ringers;
    bool shared = false;
    EACH (node, space->everyone) {
        type->channel[node] = channel_of(space, index, alike[node]);
        shared |= type->channel[node].shared;
    }
    find_likenesses(space, type, index);
    uint32_t faults = space->stage == LITERAL || !readers ? 0 : (uint32_t)unsure;
    type->lock = new_field(used, space->stage == LITERAL ? space->everyone : relayers, 2);
    type->rivalry = new_field(used, space->stage == FULL && liars && type->has_lock, 2);
    type->given = new_field(used, readers, shared ? faults : 0);
    type->withheld = new_field(used, readers, faults);
}

/* One block holds the space, its rules and their lists, so one `free` releases them. */
static Space *allocate_space(int rules) {
    size_t count = (size_t)rules;
    Space *space = calloc(1, sizeof(Space) + count * sizeof(Rule) + 2 * count * count * sizeof(uint16_t));
    if (!space) return NULL;
    uint16_t *lists = (uint16_t *)(space->rule + rules);
    for (size_t index = 0; index < count; index++) {
        space->rule[index].covers.index = lists + 2 * index * count;
        space->rule[index].implies.index = lists + (2 * index + 1) * count;
    }
    space->rules = rules;
    return space;
}

Space *space_new(int n, int types, bool is_signed, int most_liars, int most_unsure, int stage,
                 const uint32_t *code, int rules, const Placement *placements, const Cut *cuts,
                 uint32_t placement_count, uint32_t uniform_count, const Weights *weights) {
    INVARIANT(n <= MAX_NODES && types <= MAX_TYPES && rules <= MAX_RULES && placement_count > 0);
    Space *space = allocate_space(rules);
    if (!space) return NULL;
    space->n = n, space->types = types, space->stage = stage, space->is_signed = is_signed;
    space->placements = placements, space->cuts = cuts, space->weights = weights;
    space->placement_count = placement_count, space->uniform_count = uniform_count;
    space->everyone = (Nodes)((1ull << n) - 1);
    for (int node = 0; node < n; node++)
        space->deliver_alike[node] = space->everyone;
    for (int index = 0; index < rules; index++)
        code = read_rule(space, index, code);

    uint32_t used = 0;
    space->placement = new_field(&used, (placement_count - 1) | 1, 1);
    space->consistency = new_field(&used, stage != LITERAL, 1);
    for (int index = 0; index < rules; index++)
        if (space->rule[index].effect == index) add_effect(space, index, &used);
    for (int index = 0; index < rules && stage >= FULL; index++)
        add_implications(space, &space->rule[index]);
    for (int type = 0; type < types; type++)
        add_type(space, type, most_liars, most_unsure, &used);
    if (stage == LITERAL) {
        space->received = new_field(&used, space->everyone, (uint32_t)(n * types * 2));
        space->sent = new_field(&used, space->everyone, (uint32_t)(n * types * 2));
        space->delivered = new_field(&used, space->everyone, 2);
    }
    space->width = used <= 64 ? 8 : (used + 7) / 8;
    INVARIANT(space->width + 8 <= MAX_WIDTH);
    return space;
}

size_t space_width(const Space *space) {
    return space->width;
}

/* An initial state is a placement and nothing else. */
static void emit_initial(const Space *space, uint32_t placement, Sink *sink) {
    static const uint8_t nothing[MAX_WIDTH];
    emit_flipped(space, sink, nothing, space->placement, 0, placement);
}

/* `state` is followed by 8 zero bytes. */
static bool is_initial(const Space *space, const uint8_t *state) {
    uint64_t bits = word_at(state) >> space->placement.bits;
    for (size_t at = 8; at < space->width && !bits; at += 8)
        bits = word_at(state + at);
    return !bits;
}

/* Copies a state to where it can be edited and reads its placement. A damaged state may have none. */
static bool open_state(const Space *space, const uint8_t *packed, uint8_t *state, Choices *choices) {
    copy_state(state, packed, space->width);
    memset(state + space->width, 0, 8);
    uint32_t index = plane_of(state, space->placement, 0);
    if (index >= space->placement_count) return false;
    choices->faulty = space->placements[index];
    Nodes liars = choices->sources[0] = choices->faulty.liars;
    choices->sources[1] = space->is_signed && !(liars & ORIGIN) ? 0 : liars;
    choices->cut = space->cuts ? space->cuts[index] : (Cut){0};
    choices->severed = 0;
    EACH (node, space->cuts ? space->everyone : 0)
        choices->severed |= choices->cut.partners[node];
    choices->correct = space->everyone & ~liars & ~choices->faulty.crashers;
    choices->counted = choices->correct | (index < space->uniform_count ? choices->faulty.crashers : 0);
    return true;
}
