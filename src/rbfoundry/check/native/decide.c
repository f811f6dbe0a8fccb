/* The questions about the last state of a run, whose answers are a state's successors: which nodes send value
   0, which locks value 1 takes, which node goes without a delivery, and where faulty messages are held back.
   Every other step follows from those. docs/internals/checker.md gives the argument for each. */

static Nodes agreeing(const Outlook *look, Field field, uint32_t node) {
    Nodes same = ALL_NODES;
    for (uint32_t plane = 0; plane < field.planes; plane++) {
        Nodes set = plane_of(look->state, field, plane);
        same &= has(set, node) ? set : ~set;
    }
    return same;
}

static Nodes writing_alike(const Space *space, const Rule *rule, uint32_t node) {
    return rule->action == DELIVER ? space->deliver_alike[node] : space->type[rule->type].write_alike[node];
}

/* The nodes that could swap places with `node` as far as this rule, and the rules tied to it, can tell. They
   may differ from it in every other rule. */
static Nodes peers_of(const Outlook *look, const Rule *start, uint32_t node) {
    const Space *space = look->space;
    const Choices *choices = look->choices;
    Nodes peers = has(choices->correct, node) ? choices->correct : choices->faulty.crashers;
    EACH (end, choices->severed)
        peers &= has(unsure_at(choices, end), node) ? unsure_at(choices, end) : ~unsure_at(choices, end);
    peers &= writing_alike(space, start, node);
    uint32_t writes = start->writes;
    uint32_t reads = 0;
    for (bool grew = true; grew;) {
        if (space->stage < SYMMETRY || peers == only(node)) return only(node);
        grew = false;
        for (const Rule *rule = space->rule; rule < space->rule + space->rules; rule++) {
            uint32_t remembers = has(choices->helped, node) ? 0 : rule->reads;
            if (!has(rule->at, node) || !(rule->writes & writes || remembers & reads)) continue;
            if (rule->next || rule->ringers & ~choices->faulty.liars) return only(node);
            grew |= rule->writes & ~writes || remembers & ~reads;
            writes |= rule->writes;
            reads |= remembers;
            peers &= writing_alike(space, rule, node);
            EACH (type, rule->reads)
                peers &= space->type[type].hear_alike[node];
            peers &= agreeing(look, space->rule[rule->effect].fate, node);
        }
    }
    EACH (type, writes & ~DELIVERY)
        peers &= agreeing(look, space->type[type].lock, node);
    EACH (type, reads) {
        peers &= space->type[type].read_alike[node];
        peers &= agreeing(look, space->type[type].given, node);
        peers &= agreeing(look, space->type[type].withheld, node);
    }
    INVARIANT(has(peers, node));
    return peers;
}

/* Each decision has two outcomes: it goes one way at the first of some peers, or the other way at all of
 * them. */
static bool decide_each(const Outlook *look, Sink *sink, const Rule *rule, Nodes nodes, Field field,
                        uint32_t way) {
    EACH (node, look->space->stage >= ORDER ? first_of(nodes) : nodes) {
        Nodes peers = peers_of(look, rule, node);
        INVARIANT(!(peers & (plane_of(look->state, field, 0) | plane_of(look->state, field, 1))));
        EACH (plane, BOTH)
            emit_flipped(look->space, sink, look->state, field, plane,
                         plane == way ? first_of(peers) : peers);
    }
    return nodes != 0;
}

/* Where a rule could send, but need not. A node with all the help there is can only lose a lock. */
static Nodes undecided_senders(const Outlook *look, const Rule *rule) {
    const Choices *choices = look->choices;
    if (rule->action == DELIVER) return 0;
    Nodes open = rule->at & look->most.fired[rule->effect] & ~look->least.fired[rule->effect];
    open &= ~choices->fate[PROMISED][rule->effect] & ~choices->fate[NEVER][rule->effect];
    return open & (~choices->helped | excusable(look, rule));
}

/* Which correct node is left without a delivery, unless one already is. */
static bool decide_victim(const Outlook *look, Sink *sink) {
    const Space *space = look->space;
    if (look->choices->consistency || look->choices->correct & ~look->most.delivers) return false;
    for (const Rule *rule = space->rule; rule < space->rule + space->rules; rule++) {
        if (rule->action != DELIVER) continue;
        Nodes open = rule->at & look->choices->correct & ~look->least.delivers;
        if (decide_each(look, sink, rule, first_of(open), space->rule[rule->effect].fate, NEVER)) return true;
    }
    return false;
}

/* Emits the state in which the planes of these faulty senders are flipped at `nodes`, which are peers. */
static void emit_help(const Outlook *look, Sink *sink, Field field, Nodes senders, Nodes nodes) {
    uint8_t *successor = emit(look->space, sink, look->state);
    if (!successor) return;
    EACH (sender, senders) {
        uint32_t plane = (uint32_t)size_of(unsure_at(look->choices, rank_of(nodes)) & (only(sender) - 1));
        INVARIANT(plane < field.planes);
        flip(successor, field, plane, nodes);
    }
}

/* Whether `node` gets the last faulty message that the channel of `sender` could still give it. */
static bool decide_message(const Outlook *look, Sink *sink, const Rule *rule, uint32_t node, int index,
                           uint32_t sender) {
    const Type *type = &look->space->type[index];
    const Channel *channel = &type->channel[sender];
    Nodes faulty = on_channel(look->space, index, sender, unsure_at(look->choices, node));
    Nodes allowed = faulty & look->choices->allowed.senders[index][node];
    Nodes possible = allowed & look->least.offered.senders[index][node];
    int last = size_of(possible) < channel->largest_count ? size_of(possible) : channel->largest_count;
    Nodes missing = first_few(faulty, last) & ~look->choices->given.senders[index][node];
    if (!missing) return false;
    Nodes peers = peers_of(look, rule, node);
    if (channel->shared) emit_help(look, sink, type->given, missing, first_of(peers));
    emit_help(look, sink, type->withheld, allowed & ~first_few(faulty, last - 1), peers);
    return true;
}

/* What to hold back from a node at which all the help that is allowed would make a bound rule hold. */
static bool decide_help(const Outlook *look, Sink *sink) {
    for (int index = 0; index < look->space->rules; index++) {
        const Rule *rule = &look->space->rule[index];
        Nodes endangered = holds(&look->least, rule, &look->choices->allowed, look->bound[index]);
        if (!endangered) continue;
        for (const Test *test = rule->test; test < rule->test + rule->tests; test++)
            EACH (sender, test->senders & unsure_at(look->choices, rank_of(endangered)))
                if (decide_message(look, sink, rule, rank_of(endangered), test->type, sender)) return true;
    }
    return false;
}

/* Which value takes the lock at a node that relays 0, and could send 1. */
static bool decide_lock(const Outlook *look, Sink *sink) {
    const Space *space = look->space;
    for (const Rule *rule = space->rule; rule < space->rule + space->rules; rule++) {
        if (rule->action != RELAY) continue;
        Nodes open =
            look->most.sent[rule->type] & look->contested[rule->type] & ~look->choices->lock[1][rule->type];
        if (decide_each(look, sink, rule, first_of(rule->at & open), space->type[rule->type].lock, 0))
            return true;
    }
    return false;
}

/* Whether value 1 takes any of a type's locks. Once it cannot, every answer about sending that type binds. */
static void decide_rivalry(const Outlook *look, Sink *sink, int type) {
    Field field = look->space->type[type].rivalry;
    INVARIANT(field.bits == 1);
    emit_flipped(look->space, sink, look->state, field, UNRIVALLED, 1);
    emit_flipped(look->space, sink, look->state, field, RIVALLED, 1);
}
