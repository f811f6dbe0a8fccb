/* Makes up an attack on totality or consistency for one placement of faults and one witness.
 *
 * It finds few sends that let the witness deliver, gives every other lock to the other value, and then opens
 * only the faulty links that those sends need. It is greedy, so it can miss; the checker has the last word.
 */

static uint32_t draw(uint64_t *random) {
    *random = *random * 6364136223846793005u + 1442695040888963407u;
    return *random >> 33;
}

static int delivers(const Candidate *candidate, Spread *spread, const Nodes *permit, Nodes liars) {
    start(spread, liars);
    settle(candidate, spread, permit, NULL, ~0);
    return spread->acted[0] != 0;
}

/* Takes `nodes` off one rule if the witness still delivers without them. */
static int do_without(const Candidate *candidate, Nodes *support, Nodes liars, int index, Nodes nodes) {
    Spread spread;
    support[index] ^= nodes;
    if (!delivers(candidate, &spread, support, liars)) {
        support[index] ^= nodes;
        return 0;
    }
    memcpy(support, spread.fired, sizeof spread.fired);
    return 1;
}

/* Thins one role's share of one rule. Crashers go last, since their messages can be kept from the victim. */
static void thin(const Candidate *candidate, const Attack *attack, Nodes *support, int index, Nodes role,
                 int from_top) {
    Nodes untried = support[index] & role;
    if (!untried) return;
    Nodes correct = untried & ~attack->crashers;
    if (size_of(correct) > 1) do_without(candidate, support, attack->liars, index, correct);
    while ((untried &= support[index])) {
        Nodes pool = untried & ~attack->crashers ? untried & ~attack->crashers : untried;
        Nodes node = from_top ? highest(pool) : lowest(pool);
        untried ^= node;
        if (!do_without(candidate, support, attack->liars, index, node) && !candidate->ringed) return;
    }
}

/* Opens just enough faulty links for one more rule of the support to fire. Returns the types concerned. */
static unsigned help_one(const Candidate *candidate, Attack *attack, Spread *spread, const Nodes *support) {
    for (int index = 0; index < candidate->rule_count; index++) {
        const Rule *rule = &candidate->rules[index];
        Nodes ready = holding(spread, rule, NULL, support[index] & ~spread->fired[index]);
        if (!ready) continue;
        int node = __builtin_ctz(ready);
        for (const Test *test = rule->tests; test < rule->tests + rule->test_count; test++) {
            Nodes *open = &attack->open[test->type][node];
            Nodes withheld = spread->inbox[test->type][node] & test->senders & ~*open;
            *open |= first_from(withheld, 0, missing(spread, test, attack->open, node));
        }
        spread->helped |= only(index);
        return rule->tested;
    }
    return 0;
}

/* Fills in `attack`, whose faults are placed, and says whether it works. */
static int probe(const Candidate *candidate, Attack *attack, Nodes witness, uint64_t *random, Spread *spread,
                 Nodes *locked) {
    Nodes support[RULES], permit[RULES], kept[TYPES] = {~witness}, correct = correct_in(candidate, attack);
    permit_all(candidate, support, ~attack->liars, kept);
    if (!delivers(candidate, spread, support, attack->liars)) return 0;
    memcpy(support, spread->fired, sizeof support);

    uint32_t choices = draw(random);
    for (Nodes left = below(candidate->rule_count); left;) {
        int index = __builtin_ctz(first_from(left, draw(random) % candidate->rule_count, 1));
        left ^= only(index);
        for (int turn = 0; turn < ROLES; turn++) {
            Nodes role = candidate->roles[choices >> index & 1 ? turn : ROLES - 1 - turn];
            thin(candidate, attack, support, index, role, choices >> (RULES + index) & 1 || choices >> 30);
        }
    }

    kept[0] = 0;
    for (int index = 0; index < candidate->rule_count; index++)
        if (!candidate->rules[index].relay) kept[candidate->rules[index].type] |= support[index];
    forge(candidate, spread, attack->liars, kept, locked);
    for (int type = 0; type < TYPES; type++) {
        attack->turned[type] = ~kept[type];
        for (int node = 0; node < NODES; node++)
            attack->open[type][node] = correct;
    }
    permit_all(candidate, permit, ~attack->liars, locked);
    start(spread, attack->liars);
    for (int news = ~0; news; news = help_one(candidate, attack, spread, support)) {
        settle(candidate, spread, permit, attack->open, news);
        if (spread->acted[0] & judged_in(candidate, attack))
            return correct & ~spread->acted[0] && has_order(candidate, attack, spread, locked);
    }
    return 0;
}
