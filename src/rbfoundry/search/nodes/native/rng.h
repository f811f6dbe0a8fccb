/* What every search kernel uses: counting, and random draws with no branch on the drawn bits. */

static inline int count_of(uint64_t set) {
    return __builtin_popcountll(set);
}
static inline int min(int a, int b) {
    return a < b ? a : b;
}
static inline int max(int a, int b) {
    return a > b ? a : b;
}

typedef struct {
    uint64_t state;
} Rng;

/* SplitMix64. */
static inline uint64_t rng_next(Rng *rng) {
    uint64_t z = rng->state += 0x9e3779b97f4a7c15;
    z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9;
    z = (z ^ z >> 27) * 0x94d049bb133111eb;
    return z ^ z >> 31;
}

static inline int rng_below(Rng *rng, int limit) {
    return (rng_next(rng) >> 32) * limit >> 32;
}
static inline float rng_unit(Rng *rng) {
    return ((rng_next(rng) >> 41) + 0.5f) / (1 << 23);
}
static inline bool rng_chance(Rng *rng, float odds) {
    return rng_unit(rng) < odds;
}
static inline bool rng_coin(Rng *rng) {
    return rng_next(rng) & 1;
}

/* One member of a set that is not empty, by halving. */
static inline int rng_member(Rng *rng, uint64_t set) {
    int skip = rng_below(rng, count_of(set)), at = 0;
    for (int width = 32; width; width /= 2) {
        int low = count_of(set >> at & (((uint64_t)1 << width) - 1)), above = -(skip >= low);
        skip -= low & above, at += width & above;
    }
    return at;
}
