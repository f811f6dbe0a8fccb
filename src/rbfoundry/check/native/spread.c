/* How far one value spreads once it is known which locks it may take and how much faulty help it gets. */

typedef struct {
    int value;
    Nodes delivers;                      /* where a deliver rule holds */
    Nodes sent[MAX_TYPES];               /* who has sent each type */
    Nodes wants[MAX_TYPES];              /* where a rule that sends it holds, whatever the lock says */
    Mail offered;                        /* all that has been sent, or that a liar could send */
    Nodes reached[MAX_TYPES][MAX_NODES]; /* for crashers and ends of cuts: whom each has sent it to */
    Nodes fired[MAX_RULES];              /* by effect */
} Spread;

/* Limits on a spread. Only `may_send` is required. */
typedef struct {
    const Mail *help;       /* the messages that a node takes if they are offered; otherwise it takes all */
    const Nodes *may_send;  /* by type: where the lock lets this value be sent */
    const Nodes *may_relay; /* by type: where a relay need not wait */
    const Nodes *assumed;   /* by rule: where it is taken to hold */
    const Nodes *barred;    /* by rule: where it does not fire */
    Attack *log;
} Limits;

/* The spreads take most of the time, and each use folds away the limits that it does not set. */
#define INLINE __attribute__((always_inline)) static inline

/* Gives each receiver the same set. It fills whole blocks, which the compiler turns into vector stores. */
#define BLOCK 8

static inline void fill_row(const Space *space, Nodes *row, Nodes senders) {
    for (int block = 0; block < space->n; block += BLOCK)
        for (int node = block; node < block + BLOCK; node++)
            row[node] = senders;
}

static inline Nodes lies_among(const Space *space, Nodes liars, int type, Nodes unsure) {
    Nodes lies = 0;
    EACH (liar, liars)
        lies |= first_of(on_channel(space, type, liar, unsure) & ~lies);
    return lies;
}

static void start_spread(const Space *space, const Choices *choices, int value, Spread *spread) {
    Nodes liars = choices->sources[value];
    spread->value = value;
    spread->delivers = 0;
    memset(spread->sent, 0, sizeof spread->sent);
    memset(spread->wants, 0, sizeof spread->wants);
    memset(spread->fired, 0, (size_t)space->rules * sizeof(Nodes));
    for (int type = 0; type < space->types; type++) {
        fill_row(space, spread->offered.senders[type], lies_among(space, liars, type, ~choices->correct));
        EACH (node, choices->severed)
            spread->offered.senders[type][node] = lies_among(space, liars, type, unsure_at(choices, node));
        EACH (sender, choices->faulty.crashers | choices->severed)
            spread->reached[type][sender] = 0;
    }
}

static inline bool holds_at(const Spread *spread, const Rule *rule, const Mail *help, uint32_t node) {
    for (const Test *test = rule->test; test < rule->test + rule->tests; test++) {
        Nodes heard = spread->offered.senders[test->type][node] & test->senders;
        if (help) heard &= help->senders[test->type][node];
        if (size_of(heard) < test->count) return false;
    }
    return rule->tests || spread->value == 0;
}

/* Those of `nodes` at which the rule's trigger holds. */
static inline Nodes holds(const Spread *spread, const Rule *rule, const Mail *help, Nodes nodes) {
    Nodes holding = 0;
    EACH (node, nodes)
        holding |= (Nodes)holds_at(spread, rule, help, node) << node;
    return holding;
}

static inline void send_from(const Space *space, const Choices *choices, Spread *spread, const Rule *rule,
                             Nodes senders) {
    Nodes *inbox = spread->offered.senders[rule->type];
    Nodes sure = senders & choices->correct & ~choices->severed;
    if (rule->next) {
        EACH (sender, sure)
            EACH (receiver, rule->targets[sender])
                inbox[receiver] |= only(sender);
    } else if (sure) {
        EACH (receiver, rule->to)
            inbox[receiver] |= sure;
    }
    EACH (sender, senders & ~sure) {
        Nodes *reached = &spread->reached[rule->type][sender]; /* a sender counts once */
        EACH (receiver, rule->targets[sender] & ~*reached) {
            Nodes faulty = on_channel(space, rule->type, sender, unsure_at(choices, receiver));
            inbox[receiver] |= has(faulty, sender) ? first_of(faulty & ~inbox[receiver]) : only(sender);
        }
        *reached |= rule->targets[sender];
    }
    spread->sent[rule->type] |= senders;
}

static void log_firing(Attack *log, int value, int rule, Nodes nodes) {
    INVARIANT(log->firings < MAX_FIRINGS);
    log->firing[log->firings++] = (Firing){(uint8_t)value, (uint16_t)rule, nodes};
}

/* Takes the steps that one rule allows at these nodes. Returns the nodes that took one. */
INLINE Nodes fire(const Space *space, const Choices *choices, Limits limits, Spread *spread, int index,
                  Nodes nodes) {
    const Rule *rule = &space->rule[index];
    Nodes waiting = nodes & rule->at & ~spread->fired[rule->effect];
    if (limits.barred) waiting &= ~limits.barred[index];
    if (!waiting) return 0;
    Nodes firing = holds(spread, rule, limits.help, waiting);
    if (limits.assumed) firing |= waiting & limits.assumed[index];
    if (!firing) return 0;
    if (rule->action == DELIVER) {
        spread->delivers |= firing;
    } else {
        spread->wants[rule->type] |= firing;
        if (rule->action == SEND) firing &= limits.may_send[rule->type];
        if (rule->action == RELAY && limits.may_relay) firing &= limits.may_relay[rule->type];
        if (!firing) return 0;
        send_from(space, choices, spread, rule, firing);
    }
    for (int covered = 0; covered < rule->covers.count; covered++)
        spread->fired[rule->covers.index[covered]] |= firing;
    if (limits.log) log_firing(limits.log, spread->value, index, firing);
    return firing;
}

/* Takes every send that the limits allow. Returns whether there was one. */
INLINE bool spread_sends(const Space *space, const Choices *choices, Limits limits, Spread *spread) {
    bool grew = false;
    /* A rule is looked at again only at the nodes that have had mail since the pass before began. */
    for (Nodes had_mail = ALL_NODES; had_mail;) {
        Nodes has_mail = 0;
        for (int index = 0; index < space->first_delivery; index++) {
            Nodes nodes = (had_mail | has_mail) & ~choices->faulty.liars;
            if (fire(space, choices, limits, spread, index, nodes)) has_mail |= space->rule[index].to;
        }
        grew |= has_mail != 0;
        had_mail = has_mail;
    }
    return grew;
}

/* Takes every step that the limits allow. Deliveries enable nothing, so they come last. Returns whether
 * anything was sent. */
INLINE bool run_spread(const Space *space, const Choices *choices, Limits limits, Spread *spread) {
    bool grew = spread_sends(space, choices, limits, spread);
    for (int index = space->first_delivery; index < space->rules; index++)
        fire(space, choices, limits, spread, index, ~choices->faulty.liars);
    return grew;
}

/* Runs both values together, with every lock's value in `choices` settled. A relay would take an empty lock,
   so it waits while the lock is meant for the other value. Returns false if one is left waiting for ever. */
static bool run_in_order(const Space *space, const Choices *choices, Spread spreads[2], Attack *log) {
    const Mail *help[2] = {&choices->given, NULL};
    start_spread(space, choices, 0, &spreads[0]);
    start_spread(space, choices, 1, &spreads[1]);
    for (bool grew = true; grew;) {
        grew = false;
        for (int value = 1; value >= 0; value--) {
            Nodes may_relay[MAX_TYPES];
            for (int type = 0; type < space->types; type++)
                may_relay[type] =
                    ~space->type[type].has_lock | choices->lock[value][type] | spreads[!value].sent[type];
            Limits limits = {
                .help = help[value], .may_send = choices->lock[value], .may_relay = may_relay, .log = log};
            grew |= run_spread(space, choices, limits, &spreads[value]);
        }
    }
    for (int type = 0; log && type < space->types; type++) {
        EACH (value, BOTH)
            log->locked_to[value][type] = choices->lock[value][type] & space->type[type].has_lock;
        log->blocked[type] = spreads[0].wants[type] & log->locked_to[1][type];
    }
    EACH (value, BOTH) {
        Limits no_waiting = {.help = help[value], .may_send = choices->lock[value]};
        if (run_spread(space, choices, no_waiting, &spreads[value])) return false;
    }
    return true;
}
