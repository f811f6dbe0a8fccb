/* Works out when each signal of a wiring is sent: on all that no forgery can make its node hear. So every
   wiring has integrity and consistency, and only validity and totality are left to search for. */

enum { MOST_STEPS = 126 };
static const Slots LOCKED = 0x3333333333333333;

static inline bool listed(const Network *network, const uint8_t *table, int node, unsigned nodes) {
    unsigned bit = node << network->n | nodes;
    return table[bit / 8] >> bit % 8 & 1;
}

/* A node of a decision diagram, "low, or input and high". Values 0 and 1 are constants, and step i is i+2. */
typedef struct {
    uint8_t input, low, high;
} Step;

/* The table serves one run at a time, and the diagram many at once. */
typedef struct {
    int steps, root;
    Step step[MOST_STEPS];
    Condition when;
} Rule;

/* Each slot has two rules, and an edit writes the spare one. So a copy of this undoes the edit. */
typedef struct {
    Slots sent;    /* the signals that some node hears */
    Slots derived; /* those, and each node's last two */
    Slots rule_side;
    int forged_side;
    int steps; /* of all the rules */
} Version;

typedef struct {
    const Network *network;
    Slots all, near[NODES], voters;
    int honest_words,
        words; /* of forgeries, one to a bit; those in which the origin does not lie are first */
    uint64_t used[FORGERY_WORDS], lying[FORGERY_WORDS][SLOTS], barred[FORGERY_WORDS][NODES];
    uint64_t forged[2][FORGERY_WORDS][SLOTS];
    Version version;
    int64_t *work;
    Rule rules[SLOTS][2];
} Circuit;

static inline Rule *rule_at(const Circuit *circuit, int slot) {
    return (Rule *)&circuit->rules[slot][circuit->version.rule_side >> slot & 1];
}

static inline bool holds(const Condition *when, Slots heard) {
    uint64_t pattern = packed(heard, when->reads);
    return when->table[pattern / 64] >> pattern % 64 & 1;
}

static inline int table_words(Slots reads) {
    return ((1 << size_of(reads)) + 63) / 64;
}

/* A HEARD signal passes on what comes from other sites. The others read all that their node hears. */
static inline Slots reads_of(const Circuit *circuit, const Wiring *wiring, int slot) {
    int node = slot / KINDS, kind = slot % KINDS;
    Slots usual = kind == HEARD ? ~circuit->near[node] : ~(Slots)0;
    return wiring->heard[node] & (usual ^ wiring->flipped[slot]) & (kind < UNIQUE ? ~own(node) : ~(Slots)0);
}

typedef struct {
    uint64_t word; /* the middle one, which tells most parts apart */
    int first, value;
} Part;

/* The parts of a table that have been drawn, by their number of inputs. */
typedef struct {
    int count[MOST_INPUTS + 1];
    Part part[MOST_INPUTS + 1][MOST_STEPS];
} Drawn;

/* The value for the part of the table from bit `first` that varies with the `inputs`; negative if too large.
 */
static int draw_diagram(Rule *rule, Drawn *drawn, Slots inputs, int first) {
    const uint64_t *table = rule->when.table;
    int count = size_of(inputs), bits = 1 << count, last = first + bits - 1;
    if (table[first / 64] >> first % 64 & 1) return 1;
    if (!(table[last / 64] >> last % 64 & 1)) return 0;
    uint64_t word =
        bits < 64 ? table[first / 64] >> first % 64 & (one(bits) - 1) : table[(first + bits / 2) / 64];
    for (int index = drawn->count[count]; index--;)
        if (drawn->part[count][index].word == word &&
            (bits <= 64 ||
             !memcmp(table + first / 64, table + drawn->part[count][index].first / 64, bits / 8)))
            return drawn->part[count][index].value;
    int input = 63 - __builtin_clzll(inputs), low = draw_diagram(rule, drawn, inputs ^ one(input), first);
    int high = low < 0 ? low : draw_diagram(rule, drawn, inputs ^ one(input), first + bits / 2);
    if (high < 0 || rule->steps == MOST_STEPS) return -1;
    if (low != high) rule->step[rule->steps] = (Step){input, low, high}, high = rule->steps++ + 2;
    drawn->part[count][drawn->count[count]++] = (Part){word, first, high};
    return high;
}

static bool compile(Rule *rule) {
    Drawn drawn;
    memset(drawn.count, 0, sizeof drawn.count), rule->steps = 0;
    return (rule->root = draw_diagram(rule, &drawn, rule->when.reads, 0)) >= 0;
}

/* Strikes out this pattern, which the `lanes` forge, and every larger one that any of them forges. */
static int strike(uint64_t *table, const uint64_t *inputs, int count, unsigned pattern, uint64_t lanes) {
    table[pattern / 64] &= ~one(pattern % 64);
    int struck = 1;
    while (count--)
        if (lanes & inputs[count])
            struck += strike(table, inputs, count, pattern | 1 << count, lanes & inputs[count]);
    return struck;
}

static void tabulate_unforged(const Circuit *circuit, Condition *when, int slot, int words) {
    for (int word = 0; word < words; word++) {
        uint64_t inputs[MOST_INPUTS], count = 0;
        EACH (input, when->reads) /* the origin has no doubt of its own broadcast */
            inputs[count++] =
                input || slot >= KINDS ? circuit->forged[circuit->version.forged_side][word][input] : 0;
        *circuit->work += 1 + strike(when->table, inputs, count, 0, circuit->used[word]) / 16;
    }
}

/* Adds what is left if the `silent` nodes fail, and if any of the `others` do too. */
static void add_remainders(const Circuit *circuit, Condition *when, int node, unsigned silent,
                           unsigned others) {
    Slots left = when->reads & ~slots_of(silent);
    if (!holds(&rule_at(circuit, KINDS * node + UNIQUE)->when, left)) return;
    uint64_t pattern = packed(left, when->reads);
    when->table[pattern / 64] |= one(pattern % 64);
    EACH (other, others)
        if (listed(circuit->network, circuit->network->can_fail, node, silent | 1 << other))
            add_remainders(circuit, when, node, silent | 1 << other, others & ((1 << other) - 1));
}

static void close_upwards(Condition *when) {
    static const uint64_t WITHOUT[] = {0x5555555555555555, 0x3333333333333333, 0x0f0f0f0f0f0f0f0f,
                                       0x00ff00ff00ff00ff, 0x0000ffff0000ffff, 0x00000000ffffffff};
    for (int word = 0, words = table_words(when->reads); word < words; word++) {
        for (int input = 0; input < 6; input++)
            when->table[word] |= (when->table[word] & WITHOUT[input]) << (1 << input);
        EACH (input, word)
            when->table[word] |= when->table[word ^ 1 << input];
    }
}

static bool derive_rules(Circuit *circuit, const Wiring *wiring, Slots slots) {
    EACH (slot, slots) {
        circuit->version.rule_side ^= one(slot);
        Rule *rule = rule_at(circuit, slot);
        Condition *when = &rule->when;
        int kind = slot % KINDS;
        when->reads = reads_of(circuit, wiring, slot);
        when->table[0] = kind == FINAL ? 0 : ~(uint64_t)1;
        for (int word = table_words(when->reads); --word;)
            when->table[word] = kind == FINAL ? 0 : ~(uint64_t)0;
        if (kind == FINAL)
            add_remainders(circuit, when, slot / KINDS, 0, owners(when->reads)), close_upwards(when);
        else if (kind != HEARD)
            tabulate_unforged(circuit, when, slot, kind == UNIQUE ? circuit->words : circuit->honest_words);
        if (!compile(rule)) return false;
        *circuit->work += (table_words(when->reads) + rule->steps) / 8;
    }
    return true;
}

/* Follows some words of forgeries through the locked signals. Returns those for which that has changed. */
static Slots forge(Circuit *circuit, int first, int end, Slots signals) {
    Slots changed = 0;
    for (int word = first, side = circuit->version.forged_side; word < end; word++) {
        uint64_t *forged = circuit->forged[side][word], value[MOST_STEPS + 2];
        memcpy(forged, circuit->lying[word], sizeof circuit->lying[word]);
        value[0] = 0, value[1] = ~(uint64_t)0;
        for (Slots news = ~(Slots)0, fresh; news; news = fresh) {
            fresh = 0;
            EACH (slot, signals) {
                const Rule *rule = rule_at(circuit, slot);
                if (!(rule->when.reads & news)) continue;
                for (int i = 0; i < rule->steps; i++)
                    value[i + 2] =
                        value[rule->step[i].low] | (forged[rule->step[i].input] & value[rule->step[i].high]);
                uint64_t barred = slot % KINDS == AUTHENTIC ? circuit->barred[word][slot / KINDS] : 0;
                uint64_t more = value[rule->root] & ~barred & ~forged[slot];
                forged[slot] |= more, fresh |= (Slots)(more != 0) << slot;
            }
        }
        EACH (slot, signals)
            changed |= (Slots)(forged[slot] != circuit->forged[!side][word][slot]) << slot;
    }
    return changed;
}

static inline Slots reading(const Circuit *circuit, Slots slots, Slots inputs) {
    Slots readers = 0;
    EACH (slot, inputs ? slots : 0)
        readers |= (Slots)((rule_at(circuit, slot)->when.reads & inputs) != 0) << slot;
    return readers;
}

/* Brings the rules up to date after an edit of these nodes. False if one is too large. */
static bool derive(Circuit *circuit, const Wiring *wiring, unsigned edited) {
    Version *version = &circuit->version;
    Slots before = version->derived, changed = version->sent = 0;
    for (int node = 0; node < NODES; node++)
        version->sent |= wiring->heard[node];
    Slots live = version->derived = (version->sent | ~LOCKED) & circuit->all & ~BROADCAST;
    Slots stale = live & ~before;
    EACH (slot, live & before & slots_of(edited))
        stale |= (Slots)(reads_of(circuit, wiring, slot) != rule_at(circuit, slot)->when.reads) << slot;
    if (stale & LOCKED || !before) {
        version->forged_side ^= 1, *circuit->work += 2 * circuit->words;
        derive_rules(circuit, wiring, stale & of_kind(HEARD));
        changed = forge(circuit, 0, circuit->honest_words, live & of_kind(HEARD));
        stale |= reading(circuit, live & of_kind(AUTHENTIC), changed);
        if (!derive_rules(circuit, wiring, stale & of_kind(AUTHENTIC))) return false;
        changed |= forge(circuit, circuit->honest_words, circuit->words, live & LOCKED);
    }
    stale |= reading(circuit, live & of_kind(UNIQUE), changed);
    if (!derive_rules(circuit, wiring, (stale & ~LOCKED) | (stale & of_kind(UNIQUE)) << 1)) return false;
    version->steps = 0;
    EACH (slot, live)
        version->steps += rule_at(circuit, slot)->steps;
    return true;
}

static void set_forgeries(Circuit *circuit, const Forgery *forgeries, int honest, int count) {
    circuit->honest_words = (honest + 63) / 64;
    circuit->words = circuit->honest_words + (count - honest + 63) / 64;
    circuit->version = (Version){0}, circuit->voters = 0;
    memset(circuit->used, 0, sizeof circuit->used), memset(circuit->lying, 0, sizeof circuit->lying);
    memset(circuit->barred, 0, sizeof circuit->barred);
    for (int index = 0; index < count; index++) {
        int lane = index < honest ? index : index - honest + 64 * circuit->honest_words, word = lane / 64;
        circuit->used[word] |= one(lane % 64), circuit->voters |= forgeries[index].barred;
        EACH (slot, slots_of(forgeries[index].liars))
            circuit->lying[word][slot] |= one(lane % 64);
        EACH (node, forgeries[index].barred)
            circuit->barred[word][node] |= one(lane % 64);
    }
}
