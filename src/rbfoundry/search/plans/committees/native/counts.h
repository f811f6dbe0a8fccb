/* Works out a node's gates from what it hears. Each term has the least count that no case can reach. */

enum { PLANES = 4, MOST_COUNT = 1 << PLANES, LEVELS = 5 };

/* One case in each lane: the signals that may have been sent, and those that are sure to arrive. For a slot
   that forwards, these are whether its node lies, and whether it is correct. */
typedef struct {
    Lanes most[SLOTS], least[SLOTS], counted[NODES];
} Block;

/* The cases in which a gate must not fire. A mask of NULL has every lane. */
typedef struct {
    const Block *block;
    int blocks;
    const Lanes *mask;
} Cases;

/* The slots by what they carry, themselves or as forwarders. */
typedef struct {
    Slots votes, unique, forwarded, sent;
} Sorts;

static inline Lanes correct_in(const Block *block, int node) {
    return block->least[KINDS * node + FORWARD];
}

static inline Lanes lying_in(const Block *block, int node) {
    return block->most[KINDS * node + FORWARD];
}

static inline Lanes carried(const Lanes *sent, const Wiring *wiring, int slot, bool at_most) {
    return at_most ? sent[slot] | sent[wiring->source[slot]] : sent[slot] & sent[wiring->source[slot]];
}

/* A binary counter in each lane, which starts `count` short of overflowing. It takes two inputs at a time. */
static inline Lanes reaching(int count, Slots inputs, const Lanes *sent, const Wiring *wiring, bool at_most) {
    Lanes plane[PLANES], over = {0};
    for (int bit = 0; bit < PLANES; bit++)
        plane[bit] = (Lanes){0} - ((MOST_COUNT - count) >> bit & 1);
    for (; inputs; inputs &= inputs - 1) {
        Lanes first = carried(sent, wiring, __builtin_ctzll(inputs), at_most), second = {0};
        if (inputs &= inputs - 1) second = carried(sent, wiring, __builtin_ctzll(inputs), at_most);
        Lanes carry = (first & second) | (plane[0] & (first | second));
        plane[0] ^= first ^ second;
        for (int bit = 1; bit < PLANES; bit++)
            plane[bit] ^= carry, carry &= ~plane[bit];
        over |= carry;
    }
    return over;
}

static inline Lanes firing(const Gate *gate, Slots among, const Lanes *sent, const Wiring *wiring,
                           bool at_most) {
    Lanes fires = {0};
    for (const Term *term = gate->term; term < gate->term + gate->terms; term++)
        if (size_of(term->inputs & among) >= term->count)
            fires |= reaching(term->count, term->inputs & among, sent, wiring, at_most);
    return fires;
}

static inline Slots votes_of(const Committee *committee) {
    return slots_of(committee->voters) & of_kind(VOTE);
}

static inline Slots forwarding_slots(const Committee *committee) {
    return ~(votes_of(committee) | (slots_of(committee->members) & of_kind(UNIQUE)) | of_kind(FINAL) |
             own(0));
}

static inline Sorts sorts_of(const Committee *committee, const Wiring *wiring) {
    Sorts sorts = {votes_of(committee), slots_of(committee->members) & of_kind(UNIQUE)};
    for (int node = 0; node < NODES; node++)
        sorts.sent |= wiring->heard[node];
    EACH (slot, sorts.forwarded = sorts.sent & forwarding_slots(committee)) {
        sorts.votes |= (sorts.votes >> wiring->source[slot] & 1) << slot;
        sorts.unique |= (sorts.unique >> wiring->source[slot] & 1) << slot;
    }
    return sorts;
}

/* Of the signals that stem from one node, only those of the kind that it sends first. */
static inline Slots earliest(const Wiring *wiring, const Sorts *sorts, Slots signals) {
    Slots direct = signals & ~sorts->forwarded, sources = direct;
    EACH (slot, signals & sorts->forwarded)
        sources |= one(wiring->source[slot]);
    Slots first = sources & ~((sources | of_kind(FORWARD)) - FIRST_SLOTS), kept = direct & first;
    EACH (slot, signals & sorts->forwarded)
        kept |= (first >> wiring->source[slot] & 1) << slot;
    return kept;
}

/* The sets of inputs that a gate's terms count, from the most telling. */
static inline void list_levels(const Committee *committee, const Wiring *wiring, const Sorts *sorts, int node,
                               int kind, bool is_hurried, Slots *level) {
    Slots before = own(node) & (one(KINDS * node + kind) - 1) & (sorts->votes | sorts->unique | BROADCAST);
    Slots heard = wiring->heard[node] | before, sure = heard & ~sorts->votes & ~BROADCAST;
    Slots of_voters =
        heard & (sorts->votes | (sorts->unique & slots_of(committee->voters) & ~sorts->forwarded));
    memset(level, 0, LEVELS * sizeof *level);
    if (kind == VOTE) {
        level[0] = heard & BROADCAST;
        if (!level[0] || committee->relays_votes || is_hurried) level[1] = heard;
    } else if (kind == UNIQUE) {
        level[0] = sure, level[1] = heard & ~sorts->votes, level[2] = heard & ~BROADCAST;
        level[3] = heard & (sorts->votes | sorts->unique), level[4] = of_voters;
    } else {
        level[0] = sure & ~sorts->unique, level[1] = level[0] | (heard & BROADCAST), level[2] = sure;
        if (committee->relays_votes) level[3] = heard & ~BROADCAST, level[4] = of_voters;
    }
    for (int index = 0; index < LEVELS; index++)
        level[index] = earliest(wiring, sorts, level[index]);
}

static inline bool implies(const Term *strong, const Term *weak) {
    return strong->count - size_of(strong->inputs & ~weak->inputs) >= weak->count;
}

static inline bool can_hold(const Term *term) {
    return term->count <= size_of(term->inputs) && term->count <= MOST_COUNT;
}

/* Returns its work. */
static inline int raise_past(Term *term, Cases cases, const Wiring *wiring) {
    int tries = 0;
    for (int index = 0; index < cases.blocks && can_hold(term); tries++) {
        Lanes met = reaching(term->count, term->inputs, cases.block[index].most, wiring, true);
        if (cases.mask) met &= cases.mask[index];
        any_lane(&met) ? term->count++ : index++;
    }
    return tries;
}

/* Unless the gate already fires whenever the term holds. */
static inline void add_term(Gate *gate, Term term) {
    if (!can_hold(&term)) return;
    for (int index = gate->terms; index--;) {
        if (implies(&term, &gate->term[index])) return;
        if (implies(&gate->term[index], &term)) gate->term[index] = gate->term[--gate->terms];
    }
    if (gate->terms < TERMS) gate->term[gate->terms++] = term;
}

static inline Slots inputs_of(const Gate *gate) {
    Slots inputs = 0;
    for (int index = 0; index < gate->terms; index++)
        inputs |= gate->term[index].inputs;
    return inputs;
}

static inline bool is_same(const Gate *gate, const Gate *other) {
    return gate->terms == other->terms && !memcmp(gate->term, other->term, gate->terms * sizeof(Term));
}
