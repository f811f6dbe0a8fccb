/* Many timed runs at once, one in each lane of a vector. Loops over the lanes are left to be vectorized. */

enum { CLOCKS = 32, TIMED_NODES = 16 };
enum { LATE_SHARES = 16, MOST_LATENESS = 8 }; /* parts of the limit; and the most of them for one node */

#define EACH_TIME(lane) for (int lane = 0; lane < CLOCKS; lane++)

typedef int16_t SomeTimes __attribute__((vector_size(8 * WORDS), aligned(8 * WORDS)));
typedef union {
    int16_t at[CLOCKS];
    SomeTimes parts[CLOCKS / (4 * WORDS)];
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
    EACH_TIME (lane) { /* AVX2 has no conditional load for these, so the time is read in any case. */
        int16_t is_cut = -((clocks->cut[node].at[lane] & (int16_t)(1 << sender)) != 0);
        when->at[lane] = (NEVER & is_cut) | ((sent->at[lane] + delay) & ~is_cut);
    }
}

/* How late the deliveries are in all, in parts of the limit. */
static inline int count_lateness(const Times *delivered, int nodes, int limit) {
    int shift = 31 - __builtin_clz(limit / LATE_SHARES | 1), sum = 0;
    int16_t grace = limit - (1 << shift) + 1;
    Times late = {0};
    for (int node = 0; node < nodes; node++)
        EACH_TIME (lane)
            late.at[lane] += sooner(later(delivered[node].at[lane] - grace, 0) >> shift, MOST_LATENESS);
    EACH_TIME (lane)
        sum += late.at[lane];
    return sum;
}
