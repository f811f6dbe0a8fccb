/* How far one value spreads once it is known which locks it may take and how much faulty help it gets. */

typedef struct {
    int value;
    Nodes delivers;            /* where a deliver rule holds */
    Nodes sent[MAX_TYPES];     /* who has sent each type */
    Nodes wants[MAX_TYPES];    /* where a rule that sends it holds, whatever the lock says */
    Nodes fired[MAX_RULES];    /* by effect */
    struct { Counts heard, offered; } inbox[MAX_CHANNELS]; /* from correct nodes, and from faulty ones */
} Spread;

/* Limits on a spread. Without `help` a node takes every faulty message; without `may_relay` no relay waits. */
typedef struct { const Counts *help; const Nodes *may_send, *may_relay, *assumed, *barred; Attack *log; } Limits;

static void start_spread(const Space *space, const Choices *choices, int value, Spread *spread) {
    spread->value = value;
    spread->delivers = 0;
    memset(spread->sent, 0, sizeof spread->sent);
    memset(spread->wants, 0, sizeof spread->wants);
    memset(spread->fired, 0, (size_t)space->rules * sizeof(Nodes));
    for (int c = 0; c < space->channels; c++) {
        spread->inbox[c].heard = all_at(0);
        spread->inbox[c].offered = all_at(size_of(choices->faulty.liars & space->channel[c].senders));
    }
}

static inline Counts count_for(const Space *space, const Spread *spread, const Test *test, const Counts *help) {
    Counts total = all_at(0);
    EACH(member, test->channels) {
        int c = space->first_channel[test->type] + (int)member;
        Counts offered = spread->inbox[c].offered;
        total = plus(total, plus(spread->inbox[c].heard, help ? least(offered, help[c]) : offered));
    }
    return total;
}

/* Those of `nodes` at which the rule's trigger holds. */
static inline Nodes holds(const Space *space, const Spread *spread, const Rule *rule, const Counts *help, Nodes nodes) {
    if (!rule->tests) return spread->value == 0 ? nodes : 0;
    for (const Test *test = rule->test; nodes && test < rule->test + rule->tests; test++)
        nodes &= at_least(count_for(space, spread, test, help), test->count);
    return nodes;
}

static inline void post(const Space *space, const Choices *choices, Spread *spread, int type, Nodes senders, Nodes to) {
    for (int c = space->first_channel[type]; c < space->first_channel[type + 1]; c++) {
        Nodes correct = senders & space->channel[c].senders & choices->correct;
        Nodes crashers = senders & space->channel[c].senders & choices->faulty.crashers;
        if (correct) spread->inbox[c].heard = plus(spread->inbox[c].heard, counts_at(to, size_of(correct)));
        if (crashers) spread->inbox[c].offered = plus(spread->inbox[c].offered, counts_at(to, size_of(crashers)));
    }
}

static void send_from(const Space *space, const Choices *choices, Spread *spread, const Rule *rule, Nodes senders) {
    Nodes repeating = senders & spread->sent[rule->type];
    Nodes together = rule->next ? 0 : senders & ~repeating;
    if (together) post(space, choices, spread, rule->type, together, rule->to);
    EACH(node, senders & ~together) {
        Nodes to = rule->targets[node];
        for (int r = 0; repeating >> node & 1 && r < space->rules; r++) { /* a sender counts once */
            const Rule *other = &space->rule[r];
            if (other->writes == rule->writes && spread->fired[other->effect] & other->at & only(node))
                to &= ~other->targets[node];
        }
        post(space, choices, spread, rule->type, only(node), to);
    }
    spread->sent[rule->type] |= senders;
}

/* Takes every step that the limits allow. Returns whether there was one. */
static bool run_spread(const Space *space, const Choices *choices, Limits limits, Spread *spread) {
    bool grew = false;
    uint32_t news = ~0u; /* types sent since the last pass began */
    for (bool first = true; news; first = false) {
        uint32_t older = news;
        news = 0;
        for (const Rule *rule = space->rule; rule < space->rule + space->rules; rule++) {
            if (!first && !(rule->reads & (older | news))) continue;
            Nodes waiting = rule->at & ~choices->faulty.liars & ~spread->fired[rule->effect];
            if (limits.barred) waiting &= ~limits.barred[rule - space->rule];
            Nodes firing = holds(space, spread, rule, limits.help, waiting);
            if (limits.assumed) firing |= waiting & limits.assumed[rule - space->rule];
            if (rule->action != DELIVER) spread->wants[rule->type] |= firing;
            if (rule->action == SEND) firing &= limits.may_send[rule->type];
            if (rule->action == RELAY && limits.may_relay) firing &= limits.may_relay[rule->type];
            if (!firing) continue;
            if (rule->action == DELIVER) {
                spread->delivers |= firing;
            } else {
                send_from(space, choices, spread, rule, firing);
                news |= 1u << rule->type;
            }
            for (int index = 0; index < rule->covers.count; index++) spread->fired[rule->covers.index[index]] |= firing;
            grew = true;
            Firing entry = {(uint8_t)spread->value, (uint16_t)(rule - space->rule), firing};
            if (limits.log) limits.log->firing[limits.log->firings++] = entry;
        }
    }
    return grew;
}

/* Runs both values together, with every lock's value in `choices` settled. A relay would take an empty lock,
   so it waits while the lock is meant for the other value. Returns false if one is left waiting for ever. */
static bool run_in_order(const Space *space, const Choices *choices, Spread spreads[2], Attack *log) {
    const Counts *help[2] = {choices->given, NULL};
    start_spread(space, choices, 0, &spreads[0]);
    start_spread(space, choices, 1, &spreads[1]);
    for (bool grew = true; grew;) {
        grew = false;
        for (int value = 1; value >= 0; value--) {
            Nodes may_relay[MAX_TYPES];
            for (int type = 0; type < space->types; type++)
                may_relay[type] = ~space->has_lock[type] | choices->lock[value][type] | spreads[!value].sent[type];
            Limits limits = {help[value], choices->lock[value], may_relay, .log = log};
            grew |= run_spread(space, choices, limits, &spreads[value]);
        }
    }
    for (int type = 0; log && type < space->types; type++) {
        EACH(value, BOTH) log->locked_to[value][type] = choices->lock[value][type] & space->has_lock[type];
        log->blocked[type] = spreads[0].wants[type] & log->locked_to[1][type];
    }
    EACH(value, BOTH) {
        Limits no_waiting = {.help = help[value], .may_send = choices->lock[value]};
        if (run_spread(space, choices, no_waiting, &spreads[value])) return false;
    }
    return true;
}
