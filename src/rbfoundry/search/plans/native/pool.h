/* The state of an annealer, and its pool of scenarios, which puts a penalty on a wiring. */

enum {
    MOST_WEIGHTS = 20, /* first weights, beyond which a weight grows no faster */
    BLOCKS = 12,
    EVICTION_DRAWS = 8
};
enum { SIGNAL_SIZE = 6, AUDITS = 8 }; /* in steps of a rule; and the most after one edit */
enum { EDIT_WORK = 1, STATE_WORK = 2, DERIVE_WORK = 4, STORE_WORK = 10 };

typedef struct {
    Scenario scenario;
    int64_t useful; /* the last edit that it beat */
    int placement;
} Entry;

/* The first has the scenarios that have stopped edits lately, so that most edits need no other. */
typedef struct {
    Block block;
    Lanes broken, trial; /* the lanes that beat the wiring, and the edit on trial */
    Lanes unplayed;      /* those that were stored since `fired` was worked out */
    Lanes fired[2][SLOTS];
    float weight[LANES];
    uint8_t lack[2][LANES];
    Entry entry[LANES];
} Pool;

/* When the wiring's signals are sent under each clock. It is worked out only to aim edits at lateness. */
typedef struct {
    Times fired[SLOTS];
    uint32_t late_clocks[NODES];
    unsigned late_nodes;
    bool is_current;
} Timetable;

struct Annealer {
    Pool pools[BLOCKS];
    Clocks clocks;
    Timetable timetable;
    Circuit circuit;
    Editor editor;
    Refuter refuter;
    Rng rng;
    const Network *network;
    const Tactics *tactics;
    Progress *progress;
    int filled, pinned; /* lanes; the first `pinned` placements with a correct origin always have one */
    int stopper;        /* the lane that stopped the edit on trial */
    int current;        /* the side of `fired` that is not for the edit on trial */
    int next_placement, next_clock;
    int late, trial_late; /* as `count_excess` has them */
    int64_t reweighed;    /* the work at which that was last done */
    float late_weight, penalty;
};

static inline int pools_in_use(const Annealer *a) {
    return (a->filled + LANES - 1) / LANES;
}

static inline int replay_work(const Annealer *a) {
    return a->network->n / 2 + a->circuit.version.steps / 16;
}

/* A measure of how long the text and its proofs will be. A locked signal has two rules. */
static inline int size_of_rules(const Version *version) {
    return version->steps + SIGNAL_SIZE * (size_of(version->sent) + size_of(version->sent & LOCKED));
}

static float tolls_at(const Tactics *tactics, const Wiring *wiring, unsigned nodes) {
    float tolls = 0;
    EACH (node, nodes) {
        tolls += tactics->toll * size_of(wiring->heard[node] & ~own(node));
        EACH (slot, own(node) & ~of_kind(HEARD))
            tolls += tactics->flip_toll * size_of(wiring->flipped[slot]);
    }
    return tolls;
}

/* How far the edited wiring is over its limits on delay and on sends. */
WIDE static int count_excess(Annealer *a) {
    const Network *network = a->network;
    int excess = LATE_SHARES * excess_sends(network, a->editor.wiring.heard);
    if (!network->limit) return excess;
    Times fired[SLOTS], delivered[NODES];
    time_circuit(&a->clocks, &a->circuit, &a->editor.wiring, a->circuit.version.sent, fired, delivered);
    a->progress->work += replay_work(a);
    return excess + count_lateness(delivered, network->n, network->limit);
}

/* The votes and deliveries that a run with a correct origin lacks. They show the way to a quorum. */
static inline int count_lack(const Annealer *a, const Pool *pool, const Lanes *fired, int lane) {
    Placement placement = pool->entry[lane].scenario.placement;
    Slots correct = a->circuit.all & ~slots_of(placement.liars | placement.crashers);
    Slots wanted = correct & ~own(0) & (~LOCKED | (slots_of(a->circuit.voters) & of_kind(AUTHENTIC)));
    if (!(correct & BROADCAST)) return 0;
    int lack = size_of(wanted);
    EACH (slot, wanted & a->circuit.version.derived)
        lack -= has_lane(&fired[slot], lane);
    return lack;
}

static inline float weight_of(const Annealer *a, const Pool *pool, int side, int lane) {
    return pool->weight[lane] * (1 + a->tactics->starving * pool->lack[side][lane]);
}

/* The penalty of the edited wiring, or anything over `limit` once that is passed. */
static float assess(Annealer *a, float limit) {
    float sum = 0;
    for (Pool *pool = a->pools; pool < a->pools + pools_in_use(a); pool++) {
        Lanes *fired = pool->fired[!a->current];
        replay(&pool->block, &a->circuit, &a->editor.wiring, fired, &pool->trial);
        a->progress->replays++, a->progress->work += replay_work(a);
        EACH_RUN (lane, pool->trial) {
            pool->entry[lane].useful = a->progress->edits, a->stopper = (pool - a->pools) * LANES + lane;
            pool->lack[!a->current][lane] = count_lack(a, pool, fired, lane);
            if ((sum += weight_of(a, pool, !a->current, lane)) > limit) return INFINITY;
        }
        if (pool == a->pools) sum += (a->trial_late = count_excess(a)) * a->late_weight;
        if (sum > limit) return INFINITY;
    }
    return sum;
}

static void add_up_penalty(Annealer *a) {
    a->penalty = a->late * a->late_weight, a->progress->flaws = a->late > 0;
    for (Pool *pool = a->pools; pool < a->pools + pools_in_use(a); pool++)
        EACH_RUN (lane, pool->broken)
            a->penalty += weight_of(a, pool, a->current, lane), a->progress->flaws++;
}

static void adopt(Annealer *a) {
    a->late = a->trial_late, a->current ^= 1, a->timetable.is_current = false;
    for (Pool *pool = a->pools; pool < a->pools + pools_in_use(a); pool++)
        pool->broken = pool->trial, pool->unplayed = (Lanes){0};
    add_up_penalty(a);
}

static inline Entry *entry_at(Annealer *a, int place) {
    return &a->pools[place / LANES].entry[place % LANES];
}

static void store(Annealer *a, int place, const Entry *entry, float weight, bool is_broken, int lack) {
    Pool *pool = &a->pools[place / LANES];
    int lane = place % LANES;
    store_scenario(&pool->block, lane, a->network->n, &entry->scenario);
    pool->entry[lane] = *entry, pool->weight[lane] = weight, set_lane(&pool->broken, lane, is_broken);
    pool->lack[a->current][lane] = lack, set_lane(&pool->unplayed, lane, true),
    a->progress->work += STORE_WORK;
}

/* Of a few places below `end`, the one that has made no difference for longest. */
static int idle_place(Annealer *a, int end) {
    int place = rng_below(&a->rng, end);
    for (int draw = 1; draw < EVICTION_DRAWS; draw++) {
        int other = rng_below(&a->rng, end);
        if (entry_at(a, other)->useful < entry_at(a, place)->useful) place = other;
    }
    return place;
}

static void promote(Annealer *a, int place) {
    Pool *first = a->pools, *pool = &a->pools[place / LANES];
    int idle = idle_place(a, LANES), lane = place % LANES, lack = first->lack[a->current][idle];
    Entry entry = first->entry[idle];
    float weight = first->weight[idle];
    bool is_broken = has_lane(&first->broken, idle);
    store(a, idle, &pool->entry[lane], pool->weight[lane], has_lane(&pool->broken, lane),
          pool->lack[a->current][lane]);
    store(a, place, &entry, weight, is_broken, lack);
}

static int remember(Annealer *a, int placement) {
    int room = BLOCKS * LANES, place = a->filled;
    if (a->filled < room)
        a->filled++;
    else
        do
            place = idle_place(a, a->filled);
        while ((unsigned)(entry_at(a, place)->placement - a->network->hostile) < (unsigned)a->pinned);
    store(a, place, &(Entry){a->refuter.found, a->progress->edits, placement}, a->tactics->weight, true, 0);
    a->progress->refutations++;
    return place;
}
