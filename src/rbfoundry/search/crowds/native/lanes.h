/* Vectors of small counts, one in each byte (a lane). As a truth value, a lane is true if it is negative. */

#if defined(__AVX512BW__)
#define WIDTH 64
#elif defined(__AVX2__)
#define WIDTH 32
#else
#define WIDTH 16
#endif
enum { LANES = 64, PARTS = LANES / WIDTH };

typedef int8_t Lanes __attribute__((vector_size(WIDTH), aligned(WIDTH)));

/* It has as many lanes on every machine, so a seed gives the same walk on all. */
typedef union {
    Lanes part[PARTS];
    int8_t lane[LANES];
} Row;

static inline Lanes splat(int count) {
    return (Lanes){0} + (int8_t)count;
}

#if WIDTH == 64
#define least_of(a, b) ((Lanes)_mm512_min_epi8((__m512i)(a), (__m512i)(b)))
#define most_of(a, b) ((Lanes)_mm512_max_epi8((__m512i)(a), (__m512i)(b)))
#define true_lanes(truth) ((uint64_t)_mm512_movepi8_mask((__m512i)(truth)))
#elif WIDTH == 32
#define least_of(a, b) ((Lanes)_mm256_min_epi8((__m256i)(a), (__m256i)(b)))
#define most_of(a, b) ((Lanes)_mm256_max_epi8((__m256i)(a), (__m256i)(b)))
#define true_lanes(truth) ((uint64_t)(uint32_t)_mm256_movemask_epi8((__m256i)(truth)))
#else
static inline Lanes least_of(Lanes a, Lanes b) {
    return b ^ ((a ^ b) & (a < b));
}
static inline Lanes most_of(Lanes a, Lanes b) {
    return a ^ ((a ^ b) & (a < b));
}
static inline uint64_t true_lanes(Lanes truth) {
    uint64_t half[2], signs = 0x8080808080808080, gather = 0x0002040810204081;
    memcpy(half, &truth, sizeof half);
    return (half[0] & signs) * gather >> 56 | (half[1] & signs) * gather >> 56 << 8;
}
#endif

static inline Lanes only_if(Lanes truth, Lanes count) {
    return count & (truth < 0);
}
