/* A protocol laid out for the search, and the small tools that both successor functions use. */
#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include "api.h"

#if __BYTE_ORDER__ != __ORDER_LITTLE_ENDIAN__
#error "packed states are little-endian"
#endif

#define MAX_WIDTH 8464 /* bytes in the widest state, and 8 more, so that a field can be read as one word */
#define DELIVERY (1u << MAX_TYPES) /* in a set of types */
#define BOTH 3u                    /* the set of 0 and 1 */
#define EACH(member, set) \
    for (uint32_t rest_ = (set), member; rest_ && (member = (uint32_t)__builtin_ctz(rest_), true); rest_ &= rest_ - 1)

enum Action { SEND, RELAY, DELIVER };
enum Fate { PROMISED, NEVER };

/* One small number for each node, so that a threshold is tested at all nodes at once. */
typedef int8_t Lanes __attribute__((vector_size(16)));
typedef uint64_t Words __attribute__((vector_size(16)));
typedef struct { Lanes low, high; } Counts;

/* Planes of `bits` bits each in a packed state. Bit 0 of a plane belongs to rank `first`. */
typedef struct { uint32_t offset, first, bits, planes; } Field;

/* The messages of one type from senders that no test tells apart. A node can use `cap` faulty ones at most. */
typedef struct { int type, cap; Nodes senders; Field given, withheld; } Channel;

typedef struct { int type, count; Nodes senders; uint32_t channels; /* a subset of its type's */ } Test;

typedef struct { int count; uint16_t index[MAX_RULES]; } Rules;

typedef struct {
    Nodes at, to, targets[MAX_NODES];
    int action, type, next, tests;
    int effect;     /* the first rule with the same action, type and targets */
    Rules covers;   /* the effects, its own too, that add nothing once it has fired */
    Rules implies;  /* the other rules whose triggers hold whenever its own does */
    Nodes alone;    /* where its effect cannot fire unless its trigger holds */
    Field fate;     /* of its effect: a plane for the nodes that are promised to fire it, and one for never */
    uint32_t reads, writes; /* the types that it tests, and the one that it sends or DELIVERY */
    Nodes ringers;  /* the nodes that use `next` to send a type that it tests */
    Test test[MAX_TESTS];
} Rule;

struct Space {
    int n, types, stage, rules, channels;
    bool uniform;
    Nodes everyone, twins[MAX_NODES], has_lock[MAX_TYPES];
    int first_channel[MAX_TYPES + 1];
    size_t width;
    const Placement *placements;
    uint32_t placement_count;
    const uint64_t *weights; /* of rank r as a crasher at 2r, and as a liar at 2r + 1 */
    Field placement, consistency, lock[MAX_TYPES]; /* a lock has one plane for each value */
    Field received, sent, delivered;               /* only in literal states */
    Rule rule[MAX_RULES];
    Channel channel[MAX_CHANNELS];
};

/* What is decided about the run's last state. A node has between `given` and `allowed` faulty messages. */
typedef struct {
    Placement faulty;
    Nodes correct, counted; /* whose deliveries count */
    Nodes helped;           /* who takes every faulty message */
    Nodes lock[2][MAX_TYPES], fate[2][MAX_RULES];
    bool consistency;
    Counts given[MAX_CHANNELS], allowed[MAX_CHANNELS];
} Choices;

static inline Nodes only(uint32_t node) { return (Nodes)1 << node; }
static inline int size_of(Nodes nodes) { return __builtin_popcount(nodes); }
static inline Nodes first_of(Nodes nodes) { return nodes & -nodes; }

static inline uint64_t word_at(const uint8_t *bytes) {
    uint64_t word;
    memcpy(&word, bytes, sizeof word);
    return word;
}

static inline Nodes plane_of(const uint8_t *state, Field field, uint32_t plane) {
    uint32_t offset = field.offset + plane * field.bits;
    return (Nodes)((word_at(state + offset / 8) >> offset % 8 & ((1ull << field.bits) - 1)) << field.first);
}

static inline void copy_flipped(uint8_t *to, const uint8_t *from, Field field, uint32_t plane, Nodes nodes) {
    uint32_t offset = field.offset + plane * field.bits;
    uint64_t word = word_at(from + offset / 8) ^ (uint64_t)(nodes >> field.first) << offset % 8;
    memcpy(to + offset / 8, &word, sizeof word);
}

static inline void flip(uint8_t *state, Field field, uint32_t plane, Nodes nodes) {
    copy_flipped(state, state, field, plane, nodes);
}

/* Adds `size` bytes to a buffer and returns them, or NULL. A word may be written past their end. */
static inline uint8_t *extend(Buffer *buffer, size_t size) {
    if (buffer->used + size + 8 > buffer->room) {
        size_t room = buffer->room + buffer->room / 4 + size + 1024;
        uint8_t *grown = realloc(buffer->bytes, room);
        if (!grown) return NULL;
        buffer->bytes = grown, buffer->room = room;
    }
    return buffer->bytes + (buffer->used += size) - size;
}

/* A state is at least a word wide. Its last word overlaps the one before. */
static inline void copy_state(uint8_t *to, const uint8_t *from, size_t width) {
    for (size_t at = 0; at + 8 < width; at += 8) memcpy(to + at, from + at, 8);
    memcpy(to + width - 8, from + width - 8, 8);
}

/* Returns the successor's own copy, or NULL. */
static inline uint8_t *emit(const Space *space, Sink *sink, const uint8_t *state) {
    uint8_t *successor = sink ? extend(&sink->made, space->width) : NULL;
    if (successor) copy_state(successor, state, space->width);
    else if (sink) sink->status = NO_MEMORY;
    return successor;
}

/* Emits the state that differs from this one in one plane, at these nodes. */
static inline void emit_flipped(const Space *space, Sink *sink, const uint8_t *state, Field field, uint32_t plane,
                                Nodes nodes) {
    uint8_t *successor = emit(space, sink, state);
    if (successor) copy_flipped(successor, state, field, plane, nodes);
}

static inline Lanes lanes_at(uint32_t nodes, int amount) {
    const uint64_t each_byte = 0x0101010101010101, own_bit = 0x8040201008040201;
    Words bits = (Words){(nodes & 255) * each_byte, (nodes >> 8 & 255) * each_byte} & own_bit;
    return ((Lanes)bits != 0) & (int8_t)amount;
}

static inline uint32_t lanes_set(Lanes truths) {
#ifdef __SSE2__
    return (uint32_t)_mm_movemask_epi8((__m128i)truths);
#else
    Words gathered = ((Words)truths & 0x8040201008040201) * 0x0101010101010101 >> 56;
    return (uint32_t)(gathered[0] | gathered[1] << 8);
#endif
}

/* `amount` at these nodes, and 0 at the others. */
static inline Counts counts_at(Nodes nodes, int amount) {
    return (Counts){lanes_at(nodes, amount), lanes_at(nodes >> 16, amount)};
}

static inline Counts all_at(int amount) { return (Counts){(Lanes){0} + (int8_t)amount, (Lanes){0} + (int8_t)amount}; }
static inline Counts plus(Counts a, Counts b) { return (Counts){a.low + b.low, a.high + b.high}; }
static inline Counts minus(Counts a, Counts b) { return (Counts){a.low - b.low, a.high - b.high}; }
static inline int count_at(const Counts *counts, uint32_t node) { return ((const int8_t *)counts)[node]; }

static inline Counts least(Counts a, Counts b) {
    return (Counts){a.low ^ ((a.low ^ b.low) & (a.low > b.low)), a.high ^ ((a.high ^ b.high) & (a.high > b.high))};
}

static inline Nodes at_least(Counts counts, int threshold) {
    int8_t below = (int8_t)(threshold - 1);
    return lanes_set(counts.low > below) | lanes_set(counts.high > below) << 16;
}
