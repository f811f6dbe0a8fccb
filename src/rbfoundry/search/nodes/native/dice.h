/* Random draws for the walk, with no branch on the drawn bits. */

typedef struct {
    uint64_t state;
} Dice;

/* SplitMix64. */
static inline uint64_t roll(Dice *dice) {
    uint64_t z = dice->state += 0x9e3779b97f4a7c15;
    z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9;
    z = (z ^ z >> 27) * 0x94d049bb133111eb;
    return z ^ z >> 31;
}

static inline int roll_below(Dice *dice, int limit) {
    return (roll(dice) >> 32) * limit >> 32;
}
static inline float roll_unit(Dice *dice) {
    return ((roll(dice) >> 41) + 0.5f) / (1 << 23);
}
static inline bool roll_chance(Dice *dice, float odds) {
    return roll_unit(dice) < odds;
}
static inline bool roll_coin(Dice *dice) {
    return roll(dice) & 1;
}

/* One member of a set that is not empty, by halving. */
static inline int roll_member(Dice *dice, uint64_t set) {
    int skip = roll_below(dice, __builtin_popcountll(set)), at = 0;
    for (int width = 32; width; width /= 2) {
        int low = __builtin_popcountll(set >> at & (((uint64_t)1 << width) - 1)), above = -(skip >= low);
        skip -= low & above, at += width & above;
    }
    return at;
}
