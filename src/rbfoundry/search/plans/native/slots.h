/* Sets of signals, and vectors of runs. Node i owns slots 4i to 4i+3, and slot 0 is the origin's broadcast.
 */

typedef uint64_t Slots;

enum { BROADCAST = 1 };
static const Slots FIRST_SLOTS = 0x1111111111111111;

#define EACH(member, set)                                                                                    \
    for (uint64_t rest_ = (set), member; rest_ && (member = __builtin_ctzll(rest_), 1); rest_ &= rest_ - 1)

static inline int size_of(uint64_t set) {
    return __builtin_popcountll(set);
}
static inline Slots one(int slot) {
    return (Slots)1 << slot;
}
static inline Slots own(int node) {
    return (Slots)15 << KINDS * node;
}
static inline Slots of_kind(int kind) {
    return FIRST_SLOTS << kind;
}
static inline Slots slots_of(uint64_t nodes) {
    nodes = (nodes | nodes << 24) & 0x000000ff000000ff;
    nodes = (nodes | nodes << 12) & 0x000f000f000f000f;
    nodes = (nodes | nodes << 6) & 0x0303030303030303;
    return ((nodes | nodes << 3) & FIRST_SLOTS) * 15;
}

/* The bits of `set` that `mask` picks out, packed together. */
static inline uint64_t packed(uint64_t set, uint64_t mask) {
    uint64_t bits = 0, place = 0;
#ifdef __x86_64__
    if (__builtin_expect(__builtin_cpu_supports("bmi2") != 0, 1)) {
        __asm__ volatile("pext %2, %1, %0" : "=r"(bits) : "r"(set), "r"(mask));
        return bits;
    }
#endif
    EACH (bit, mask)
        bits |= (set >> bit & 1) << place++;
    return bits;
}

static inline unsigned owners(Slots slots) {
    slots |= slots >> 2;
    return packed(slots | slots >> 1, FIRST_SLOTS);
}

enum { WORDS = 4 }; /* 8 gains nothing with AVX-512, and without it the search takes twice as long. */

#include "lanes.h"
#include "times.h"

/* What a wiring costs, by the signals that each node has `heard`. */

static inline int price_at(const Network *network, const Slots *heard, unsigned nodes) {
    int price = 0;
    EACH (node, nodes)
        EACH (slot, heard[node])
            price += network->price[node][slot / KINDS];
    return price;
}

static inline int sends_of(const Slots *heard, int sender) {
    int sends = 0;
    for (int node = 0; node < NODES; node++)
        sends += node == sender ? 0 : size_of(heard[node] & own(sender));
    return sends;
}

static inline int most_sends(const Slots *heard) {
    int most = 0;
    for (int node = 0; node < NODES; node++)
        most = later(most, sends_of(heard, node));
    return most;
}

static inline int excess_sends(const Network *network, const Slots *heard) {
    int excess = 0;
    for (int node = 0; network->most_sends && node < network->n; node++)
        excess += later(sends_of(heard, node) - network->most_sends, 0);
    return excess;
}
