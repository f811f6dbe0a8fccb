/* Turns a row into the rules that can matter, over ranks. Knows nothing about faults. */

typedef struct {
    int type, count;
    Nodes senders;
} Test;

typedef struct {
    int slot, type, relay, test_count;
    unsigned tested; /* a bit for each type that the trigger reads */
    Nodes at;
    Test tests[TESTS];
    Nodes heard[NODES]; /* for each receiver, the senders whose action reaches it */
} Rule;

typedef struct {
    int n, rule_count, ringed, deadline;
    Nodes everyone, sending, roles[ROLES];
    Rule rules[RULES];
} Candidate;

#define EACH(index, set)                                                                                     \
    for (Nodes rest_##index = (set), index; rest_##index && (index = __builtin_ctz(rest_##index), 1);        \
         rest_##index &= rest_##index - 1)

static inline int size_of(Nodes set) {
    return __builtin_popcount(set);
}
static inline Nodes only(int rank) {
    return (Nodes)1 << rank;
}
static inline Nodes below(int rank) {
    return (Nodes)(((uint64_t)1 << rank) - 1);
}
static inline Nodes lowest(Nodes set) {
    return set & -set;
}
static inline Nodes highest(Nodes set) {
    return set ? only(31 - __builtin_clz(set)) : 0;
}
static inline int clamp(int it, int low, int high) {
    return it < low ? low : it > high ? high : it;
}

/* The first `count` members of `set` met by counting up from `rank` and wrapping round. */
static inline Nodes first_from(Nodes set, int rank, int count) {
    Nodes taken = 0;
    for (; count > 0 && set; count--) {
        Nodes node = lowest(set & ~below(rank) ? set & ~below(rank) : set);
        taken |= node;
        set ^= node;
    }
    return taken;
}

static Nodes members(const Candidate *candidate, int roles) {
    Nodes set = 0;
    EACH (role, roles)
        set |= candidate->roles[role];
    return set;
}

/* Gives the roles their ranks, and returns the roles that have any. The last role takes what is left. */
static int seat_roles(Candidate *candidate, Row *row, int n) {
    candidate->n = n = clamp(n - row->absent, 1, NODES);
    candidate->everyone = below(n);
    int rank = 0, occupied = 0;
    for (int role = 0; role < ROLES; role++) {
        int left = n - rank;
        int size = role == 0 ? 1 : role == ROLES - 1 ? left : clamp(row->sizes[role], 0, left);
        row->sizes[role] = size;
        candidate->roles[role] = below(rank + size) & ~below(rank);
        occupied |= (size > 0) << role;
        rank += size;
    }
    return occupied;
}

static int tests_in(const RuleGene *gene) {
    return !gene->tests[0].type ? 0 : gene->tests[1].type ? 2 : 1;
}

/* Keeps each rule only at roles that the broadcast can lead to, and each test only on roles that send. */
static void prune_unreached(Row *row, unsigned live) {
    uint8_t senders[TYPES][ROLES] = {{0}}, reached[RULES] = {0};
    for (int grew = 1; grew;) {
        grew = 0;
        EACH (slot, live) {
            const RuleGene *gene = &row->rules[slot];
            int at = gene->at & ~reached[slot];
            for (const TestGene *test = gene->tests; test < gene->tests + tests_in(gene); test++)
                EACH (role, at)
                    if (!(senders[test->type][role] & test->senders)) at ^= 1 << role;
            if (!at) continue;
            reached[slot] |= at;
            grew |= gene->type;
            EACH (role, gene->to)
                senders[gene->type][role] |= at;
        }
    }
    EACH (slot, live) {
        RuleGene *gene = &row->rules[slot];
        gene->at = reached[slot];
        for (int index = 0; index < tests_in(gene); index++) {
            int sending = 0;
            EACH (role, gene->at)
                sending |= senders[gene->tests[index].type][role];
            gene->tests[index].senders &= sending;
        }
    }
}

/* Keeps only the sends that can lead to a delivery. Returns the slots that are left. */
static unsigned prune_unread(Row *row, unsigned live) {
    uint8_t readers[TYPES][ROLES] = {{0}}, at[RULES] = {0}, to[RULES] = {0};
    for (int grew = 1; grew;) {
        grew = 0;
        for (unsigned left = live; left; left ^= highest(left)) {
            int slot = __builtin_ctz(highest(left)), useful = 0;
            const RuleGene *gene = &row->rules[slot];
            EACH (role, gene->at) {
                to[slot] |= readers[gene->type][role] & gene->to;
                useful |= (!gene->type || readers[gene->type][role] & gene->to) << role;
            }
            if (useful == at[slot]) continue;
            at[slot] = useful;
            grew = 1;
            for (int index = 0; index < tests_in(gene); index++)
                EACH (role, gene->tests[index].senders)
                    readers[gene->tests[index].type][role] |= useful;
        }
    }
    EACH (slot, live) {
        row->rules[slot].at = at[slot];
        row->rules[slot].to = to[slot];
        if (!at[slot]) live ^= 1u << slot;
    }
    return live;
}

/* Clears the fields that a rule's own shape makes meaningless. Returns the slots in use. */
static unsigned tidy(Row *row, int occupied) {
    unsigned live = 0;
    int origin_delivers = 0;
    for (int slot = 0; slot < RULES; slot++) {
        RuleGene *gene = &row->rules[slot];
        if (gene->action == OFF) continue;
        live |= 1u << slot;
        gene->at = tests_in(gene) ? gene->at & occupied : 1;
        gene->to &= occupied;
        if (gene->action == DELIVER) gene->type = gene->to = gene->next = 0;
        for (int index = tests_in(gene); index < TESTS; index++)
            gene->tests[index] = (TestGene){0};
        origin_delivers |= gene->action == DELIVER && !tests_in(gene);
    }
    EACH (slot, origin_delivers ? live : 0)
        if (row->rules[slot].action == DELIVER && tests_in(&row->rules[slot])) row->rules[slot].at &= ~1;
    return live;
}

/* Prunes `row` in place and works out its counts. Returns the roles that have members. */
static int prune(Candidate *candidate, Row *row, int n) {
    int occupied = seat_roles(candidate, row, n);
    unsigned live = tidy(row, occupied);
    prune_unreached(row, live);
    live = prune_unread(row, live);
    EACH (slot, below(RULES) & ~live)
        row->rules[slot] = (RuleGene){0};
    EACH (slot, live) {
        RuleGene *gene = &row->rules[slot];
        for (TestGene *test = gene->tests; test < gene->tests + tests_in(gene); test++) {
            int size = size_of(members(candidate, test->senders));
            test->offset = clamp(size * test->anchor / FROM_ALL + test->offset, 1, size);
            test->anchor = size;
        }
        if (gene->next >= size_of(members(candidate, gene->to)) - !(gene->at & ~gene->to)) gene->next = 0;
    }
    return occupied;
}

/* Spells out a pruned row over ranks. */
static void compile(Candidate *candidate, Row *row, int n) {
    seat_roles(candidate, row, n);
    candidate->deadline = row->deadline;
    candidate->rule_count = candidate->ringed = candidate->sending = 0;
    for (int slot = 0; slot < RULES; slot++) {
        const RuleGene *gene = &row->rules[slot];
        if (gene->action == OFF) continue;
        Rule *rule = &candidate->rules[candidate->rule_count++];
        rule->slot = slot;
        rule->type = gene->type;
        rule->relay = gene->action == RELAY;
        rule->test_count = tests_in(gene);
        rule->tested = !rule->test_count;
        for (int index = 0; index < rule->test_count; index++) {
            const TestGene *test = &gene->tests[index];
            rule->tests[index] = (Test){test->type, test->offset, members(candidate, test->senders)};
            rule->tested |= 1u << test->type;
        }
        Nodes at = rule->at = members(candidate, gene->at), to = members(candidate, gene->to);
        memset(rule->heard, 0, sizeof rule->heard);
        EACH (node, gene->next ? 0 : to)
            rule->heard[node] = at;
        EACH (sender, gene->next ? at : 0)
            EACH (node, first_from(to & ~only(sender), sender, gene->next))
                rule->heard[node] |= only(sender);
        candidate->ringed |= gene->next > 0;
        candidate->sending |= gene->type ? at : 0;
    }
}
