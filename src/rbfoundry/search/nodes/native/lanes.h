/* Many runs at once, one in each lane of a vector: a bit for whether something happens, or a time for when.
   The walk and both annealers use it, each with its own WORDS. Loops over times are left to be vectorized. */

/* The compiler builds these functions for each set of instructions, and the loader picks the best. */
#if defined(__x86_64__) && defined(__GLIBC__) && __GNUC__ >= 12
#define WIDE __attribute__((flatten, target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")))
#else
#define WIDE __attribute__((flatten))
#endif

enum { LANES = 64 * WORDS, CLOCKS = 32, TIMED_NODES = 16 };
enum { LATE_SHARES = 16, MOST_LATENESS = 8 }; /* parts of the limit; and the most of them for one node */

typedef uint64_t Lanes __attribute__((vector_size(8 * WORDS), aligned(8 * WORDS)));

static inline bool any_lane(const Lanes *lanes) {
    uint64_t any = 0;
    for (int word = 0; word < WORDS; word++)
        any |= (*lanes)[word];
    return any;
}

static inline uint64_t has_lane(const Lanes *lanes, int lane) {
    return (*lanes)[lane / 64] >> lane % 64 & 1;
}

static inline void set_lane(Lanes *lanes, int lane, bool on) {
    uint64_t *word = (uint64_t *)lanes + lane / 64;
    *word = (*word & ~((uint64_t)1 << lane % 64)) | (uint64_t)on << lane % 64;
}

#define EACH_TIME(lane) for (int lane = 0; lane < CLOCKS; lane++)

typedef struct {
    _Alignas(8 * WORDS) int16_t at[CLOCKS];
} Times;

/* For each node: NEVER where it is silent and otherwise 0, and the set of nodes that it is cut from. */
typedef struct {
    Times silent[TIMED_NODES], cut[TIMED_NODES];
} Clocks;

static inline int16_t sooner(int16_t a, int16_t b) {
    return a < b ? a : b;
}
static inline int16_t later(int16_t a, int16_t b) {
    return a > b ? a : b;
}

/* To the network's silent set of this index, round and round, and to the cut that goes with it. */
static inline void set_clock(Clocks *clocks, int lane, const Silences *silences, int index) {
    index %= silences->count;
    for (int node = 0; node < TIMED_NODES; node++) {
        clocks->silent[node].at[lane] = silences->nodes[index] >> node & 1 ? NEVER : 0;
        clocks->cut[node].at[lane] = (int16_t)silences->cuts[TIMED_NODES * index + node];
    }
}

static inline void arrive(const Clocks *clocks, int node, int sender, const Times *sent, int16_t delay,
                          Times *when) {
    EACH_TIME(lane)
    when->at[lane] = clocks->cut[node].at[lane] & (int16_t)(1 << sender) ? NEVER : sent->at[lane] + delay;
}

/* How late the deliveries are in all, in parts of the limit. */
static inline int count_lateness(const Times *delivered, int nodes, int limit) {
    int shift = 31 - __builtin_clz(limit / LATE_SHARES | 1), sum = 0;
    int16_t grace = limit - (1 << shift) + 1;
    Times late = {0};
    for (int node = 0; node < nodes; node++)
        EACH_TIME(lane)
    late.at[lane] += sooner(later(delivered[node].at[lane] - grace, 0) >> shift, MOST_LATENESS);
    EACH_TIME(lane)
    sum += late.at[lane];
    return sum;
}
