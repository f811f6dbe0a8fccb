/* Spreads one value through a candidate to a fixed point, and plays attacks made of two such spreads. */

typedef struct {
    Nodes fired[RULES];
    Nodes acted[TYPES];        /* nodes that sent each type; for type 0, those that delivered */
    Nodes inbox[TYPES][NODES]; /* senders, whether or not their links are open */
    Nodes helped;              /* rules, by index, that needed a faulty node's message */
    int last_delivery;         /* the round in which a node last delivered */
    int deadline;              /* the last round to run; 0 for none */
} Spread;

typedef const Nodes (*Links)[NODES]; /* open senders by type and receiver; NULL when all are open */

static void start(Spread *spread, Nodes liars) {
    memset(spread, 0, sizeof *spread);
    for (int type = 1; liars && type < TYPES; type++)
        for (int node = 0; node < NODES; node++)
            spread->inbox[type][node] = liars;
}

static inline int missing(const Spread *spread, const Test *test, Links open, int node) {
    Nodes senders = spread->inbox[test->type][node] & test->senders;
    return test->count - size_of(open ? senders & open[test->type][node] : senders);
}

static inline Nodes holding(const Spread *spread, const Rule *rule, Links open, Nodes nodes) {
    for (int index = 0; index < rule->test_count; index++) {
        Nodes holds = 0;
        EACH (node, nodes)
            holds |= (Nodes)(missing(spread, &rule->tests[index], open, node) <= 0) << node;
        nodes = holds;
    }
    return nodes;
}

/* Runs rounds until nothing fires. `news` has a bit for each type to look at first; bit 0 broadcasts. */
static void settle(const Candidate *candidate, Spread *spread, const Nodes *permit, Links open, int news) {
    for (int round = 0; news && !(spread->deadline && round > spread->deadline); round++) {
        Nodes firing[RULES];
        unsigned active = 0;
        for (int index = 0; index < candidate->rule_count; index++) {
            const Rule *rule = &candidate->rules[index];
            if (!(rule->tested & news)) continue;
            firing[index] = holding(spread, rule, open, permit[index] & ~spread->fired[index]);
            active |= (firing[index] != 0) << index;
        }
        news = 0;
        EACH (index, active) {
            const Rule *rule = &candidate->rules[index];
            Nodes nodes = firing[index];
            if (!rule->type && nodes & ~spread->acted[0]) spread->last_delivery = round;
            spread->fired[index] |= nodes;
            spread->acted[rule->type] |= nodes;
            if (!rule->type) continue;
            news |= 1u << rule->type;
            Nodes *restrict inbox = spread->inbox[rule->type];
            for (int node = 0; node < NODES; node++)
                inbox[node] |= nodes & rule->heard[node];
        }
    }
}

/* Lets `nodes` run every rule, except a send or a delivery whose lock is in `barred`. */
static void permit_all(const Candidate *candidate, Nodes *permit, Nodes nodes, const Nodes *barred) {
    for (int index = 0; index < candidate->rule_count; index++) {
        const Rule *rule = &candidate->rules[index];
        permit[index] = rule->at & nodes & ~(barred && !rule->relay ? barred[rule->type] : 0);
    }
}

/* Spreads the origin's value among `nodes`, with no help. */
static void spread_plainly(const Candidate *candidate, Spread *spread, Nodes nodes, const Nodes *locked,
                           int deadline) {
    Nodes permit[RULES];
    permit_all(candidate, permit, nodes, locked);
    start(spread, 0);
    spread->deadline = deadline;
    settle(candidate, spread, permit, NULL, 1);
}

/* Spreads the other value with all the liars' help, sparing the locks in `kept`. Leaves the locks it took. */
static void forge(const Candidate *candidate, Spread *spread, Nodes liars, const Nodes *kept, Nodes *locked) {
    Nodes permit[RULES];
    permit_all(candidate, permit, ~liars, kept);
    start(spread, liars);
    if (liars) settle(candidate, spread, permit, NULL, ~1);
    for (int type = 0; type < TYPES; type++)
        locked[type] = spread->acted[type] & ~(kept ? kept[type] : 0);
}

static inline Nodes correct_in(const Candidate *candidate, const Attack *attack) {
    return candidate->everyone & ~attack->liars & ~attack->crashers;
}

static inline Nodes judged_in(const Candidate *candidate, const Attack *attack) {
    return correct_in(candidate, attack) | (attack->uniform ? attack->crashers : 0);
}

/* A relay takes an empty lock, so it must wait while that is meant for the other value. Returns 0 if relays
 * wait for each other before the watched value has got as far as in `whole`. */
static int has_order(const Candidate *candidate, const Attack *attack, const Spread *whole,
                     const Nodes *locked) {
    Nodes senders[TYPES] = {0}, crossed = 0;
    for (const Rule *rule = candidate->rules; rule < candidate->rules + candidate->rule_count; rule++)
        if (rule->type && !rule->relay) senders[rule->type] |= rule->at;
    for (int type = 1; type < TYPES; type++)
        crossed |= whole->acted[type] & locked[type] & senders[type];
    if (!crossed) return 1;

    Spread spreads[2], *watched = &spreads[0];
    Nodes before[RULES], permit[RULES];
    start(&spreads[0], attack->liars), start(&spreads[1], attack->liars);
    do {
        memcpy(before, watched->fired, sizeof before);
        for (int value = 1; value >= 0; value--) {
            for (int index = 0; index < candidate->rule_count; index++) {
                const Rule *rule = &candidate->rules[index];
                int type = rule->type;
                Nodes barred = value ? ~attack->turned[type] : locked[type];
                if (rule->relay) barred &= whole->acted[type] & senders[type] & ~spreads[!value].acted[type];
                permit[index] = rule->at & ~attack->liars & ~barred;
            }
            settle(candidate, &spreads[value], permit, value ? NULL : attack->open, value ? ~1 : ~0);
        }
    } while (memcmp(before, watched->fired, sizeof before));
    return !memcmp(whole->fired, watched->fired, sizeof before);
}

/* Whether the attack leaves a correct node without a value that it is owed. */
static int play(const Candidate *candidate, const Attack *attack, Spread *spread, Nodes *locked) {
    Nodes kept[TYPES], permit[RULES], correct = correct_in(candidate, attack);
    for (int type = 0; type < TYPES; type++)
        kept[type] = ~attack->turned[type];
    forge(candidate, spread, attack->liars, kept, locked);
    permit_all(candidate, permit, ~attack->liars, locked);
    start(spread, attack->liars);
    settle(candidate, spread, permit, attack->open, ~0);
    return correct & ~spread->acted[0] && (correct & 1 || spread->acted[0] & judged_in(candidate, attack)) &&
           has_order(candidate, attack, spread, locked);
}
