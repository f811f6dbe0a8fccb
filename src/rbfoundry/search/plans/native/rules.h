/* Works out when each signal of a wiring is sent: on all that no forgery can make its node hear. So every
   wiring has integrity and consistency, and only validity and totality are left to search for. */

enum { MOST_STEPS = 126, FORGERY_BLOCKS = FORGERY_WORDS / WORDS + 1 };
static const Slots LOCKED = 0x3333333333333333;

#define EACH_RUN(lane, lanes)                                                                                \
    for (int word_ = 0, lane; word_ < WORDS; word_++)                                                        \
        for (uint64_t bits_ = (lanes)[word_]; bits_ && (lane = 64 * word_ + __builtin_ctzll(bits_), 1);      \
             bits_ &= bits_ - 1)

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

/* What a block of forgeries can send: the lanes for each signal, and the signals for each lane. */
typedef struct {
    Lanes lanes[SLOTS];
    Slots signals[LANES];
} Forged;

typedef struct {
    const Network *network;
    Slots all, near[NODES], voters;
    int honest_blocks, blocks; /* of forgeries; those in which the origin does not lie are first */
    int used[FORGERY_BLOCKS];  /* lanes */
    Lanes lying[FORGERY_BLOCKS][NODES], barred[FORGERY_BLOCKS][NODES];
    Forged forged[2][FORGERY_BLOCKS];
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

static inline void apply(const Rule *rule, const Lanes *inputs, Lanes *result) {
    Lanes value[MOST_STEPS + 2];
    value[0] = (Lanes){0}, value[1] = ~value[0];
    for (int i = 0; i < rule->steps; i++)
        value[i + 2] = value[rule->step[i].low] | (inputs[rule->step[i].input] & value[rule->step[i].high]);
    *result = value[rule->root];
}

static inline int table_words(Slots reads) {
    return ((1 << size_of(reads)) + 63) / 64;
}

/* A HEARD signal passes on what comes from other sites. The others read all that their node hears. */
static inline Slots reads_of(const Circuit *circuit, const Wiring *wiring, int slot) {
    int node = slot / KINDS, kind = slot % KINDS;
    Slots usual = kind == HEARD ? ~circuit->near[node] : ~(Slots)0;
    bool skips_own = kind < UNIQUE || (!node && circuit->network->origin_relays);
    return wiring->heard[node] & (usual ^ wiring->flipped[slot]) & ~(own(node) * skips_own);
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

/* Adds every pattern that holds one of the table's. */
static inline void close_upwards(Condition *when) {
    static const uint64_t WITHOUT[] = {0x5555555555555555, 0x3333333333333333, 0x0f0f0f0f0f0f0f0f,
                                       0x00ff00ff00ff00ff, 0x0000ffff0000ffff, 0x00000000ffffffff};
    int words = table_words(when->reads);
    for (int word = 0; word < words; word++)
        for (int input = 0; input < 6; input++)
            when->table[word] |= (when->table[word] & WITHOUT[input]) << (1 << input);
    for (int half = 1; half < words; half *= 2)
        for (uint64_t *low = when->table; low < when->table + words; low += 2 * half)
            for (int word = 0; word < half; word++)
                low[half + word] |= low[word];
}

static inline uint64_t reversed(uint64_t word) {
    word = (word & 0x5555555555555555) << 1 | (word >> 1 & 0x5555555555555555);
    word = (word & 0x3333333333333333) << 2 | (word >> 2 & 0x3333333333333333);
    return __builtin_bswap64((word & 0x0f0f0f0f0f0f0f0f) << 4 | (word >> 4 & 0x0f0f0f0f0f0f0f0f));
}

/* Fills an empty table with the patterns that no forgery holds. It closes the table of what each lacks. */
static inline void tabulate_unforged(const Circuit *circuit, Condition *when, int slot, int blocks) {
    Slots doubted = slot < KINDS ? ~(Slots)BROADCAST : ~(Slots)0; /* the origin knows its own broadcast */
    int words = table_words(when->reads), last = 64 * words - 1;
    when->table[words - 1] = one(63);
    for (int block = 0; block < blocks; block++) {
        const Slots *signals = circuit->forged[circuit->version.forged_side][block].signals;
        for (int lane = 0, used = circuit->used[block]; lane < used; lane++) {
            uint64_t lacked = last - packed(signals[lane] & doubted, when->reads);
            when->table[lacked / 64] |= one(lacked % 64);
        }
        *circuit->work += 1 + circuit->used[block] / 128;
    }
    close_upwards(when);
    for (int low = 0, high = words - 1; low <= high; low++, high--) {
        uint64_t kept = when->table[low];
        when->table[low] = ~reversed(when->table[high]), when->table[high] = ~reversed(kept);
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

static bool derive_rules(Circuit *circuit, const Wiring *wiring, Slots slots) {
    EACH (slot, slots) {
        circuit->version.rule_side ^= one(slot);
        Rule *rule = rule_at(circuit, slot);
        Condition *when = &rule->when;
        int kind = slot % KINDS;
        when->reads = reads_of(circuit, wiring, slot);
        memset(when->table, kind == HEARD ? 0xff : 0, table_words(when->reads) * sizeof *when->table);
        when->table[0] &= ~(uint64_t)1;
        if (kind == FINAL)
            add_remainders(circuit, when, slot / KINDS, 0, owners(when->reads)), close_upwards(when);
        else if (kind != HEARD)
            tabulate_unforged(circuit, when, slot, kind == UNIQUE ? circuit->blocks : circuit->honest_blocks);
        if (!compile(rule)) return false;
        *circuit->work += (table_words(when->reads) + rule->steps) / 8;
    }
    return true;
}

/* Follows some blocks of forgeries through the locked signals. Returns those for which that has changed. */
static inline Slots forge(Circuit *circuit, int first, int end, Slots signals) {
    Slots changed = 0;
    for (int block = first, side = circuit->version.forged_side; block < end; block++) {
        Forged *forged = &circuit->forged[side][block];
        Lanes lanes[SLOTS], more;
        EACH (slot, circuit->all)
            lanes[slot] = circuit->lying[block][slot / KINDS];
        for (Slots news = 0, all = ~(Slots)0; news | all; all = 0)
            EACH (slot, signals) {
                const Rule *rule = rule_at(circuit, slot);
                if (!(rule->when.reads & ((news &= ~one(slot)) | all))) continue;
                apply(rule, lanes, &more), *circuit->work += rule->steps / 32;
                if (slot % KINDS == AUTHENTIC) more &= ~circuit->barred[block][slot / KINDS];
                more &= ~lanes[slot], lanes[slot] |= more, news |= (Slots)any_lane(&more) << slot;
            }
        EACH (slot, circuit->all) {
            more = lanes[slot] ^ circuit->forged[!side][block].lanes[slot];
            changed |= (Slots)any_lane(&more) << slot;
            more = lanes[slot] ^ forged->lanes[slot], forged->lanes[slot] = lanes[slot];
            if (any_lane(&more))
                EACH_RUN (lane, more)
                    forged->signals[lane] ^= one(slot);
        }
    }
    return changed & signals;
}

static inline Slots reading(const Circuit *circuit, Slots slots, Slots inputs) {
    Slots readers = 0;
    EACH (slot, inputs ? slots : 0)
        readers |= (Slots)((rule_at(circuit, slot)->when.reads & inputs) != 0) << slot;
    return readers;
}

/* Brings the rules up to date after an edit of these nodes. False if one is too large. */
WIDE static bool derive(Circuit *circuit, const Wiring *wiring, unsigned edited) {
    Version *version = &circuit->version;
    Slots before = version->derived, changed = version->sent = 0;
    for (int node = 0; node < NODES; node++)
        version->sent |= wiring->heard[node];
    Slots live = version->derived = (version->sent | ~LOCKED) & circuit->all & ~BROADCAST;
    Slots stale = live & ~before;
    EACH (slot, live & before & slots_of(edited))
        stale |= (Slots)(reads_of(circuit, wiring, slot) != rule_at(circuit, slot)->when.reads) << slot;
    if (stale & LOCKED || !before) {
        version->forged_side ^= 1, *circuit->work += 2 * circuit->blocks;
        derive_rules(circuit, wiring, stale & of_kind(HEARD));
        changed = forge(circuit, 0, circuit->honest_blocks, live & of_kind(HEARD));
        stale |= reading(circuit, live & of_kind(AUTHENTIC), changed);
        if (!derive_rules(circuit, wiring, stale & of_kind(AUTHENTIC))) return false;
        changed |= forge(circuit, circuit->honest_blocks, circuit->blocks, live & LOCKED);
    }
    stale |= reading(circuit, live & of_kind(UNIQUE), changed);
    if (!derive_rules(circuit, wiring, (stale & ~LOCKED) | (stale & of_kind(UNIQUE)) << 1)) return false;
    version->steps = 0;
    EACH (slot, live)
        version->steps += rule_at(circuit, slot)->steps;
    return true;
}

static void set_forgeries(Circuit *circuit, const Forgery *forgeries, int honest, int count) {
    circuit->honest_blocks = (honest + LANES - 1) / LANES;
    circuit->blocks = circuit->honest_blocks + (count - honest + LANES - 1) / LANES;
    circuit->version = (Version){0}, circuit->voters = 0;
    memset(circuit->used, 0, sizeof circuit->used), memset(circuit->lying, 0, sizeof circuit->lying);
    memset(circuit->barred, 0, sizeof circuit->barred);
    for (int index = 0; index < count; index++) {
        int place = index < honest ? index : index - honest + LANES * circuit->honest_blocks;
        int block = place / LANES, lane = circuit->used[block]++;
        circuit->voters |= forgeries[index].barred;
        EACH (node, forgeries[index].liars)
            set_lane(&circuit->lying[block][node], lane, true);
        EACH (node, forgeries[index].barred)
            set_lane(&circuit->barred[block][node], lane, true);
    }
}
