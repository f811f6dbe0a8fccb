/* Many runs at once, one in each bit of a vector. The walk and both annealers use it, each with its WORDS. */

/* The compiler builds these functions for each set of instructions, and the loader picks the best. */
#if defined(__x86_64__) && defined(__GLIBC__) && __GNUC__ >= 12
#define WIDE __attribute__((flatten, target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")))
#else
#define WIDE __attribute__((flatten))
#endif

enum { LANES = 64 * WORDS };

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
