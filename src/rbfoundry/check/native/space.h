/* A protocol laid out for the search, and the small tools that both successor functions use. */
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

#include "api.h"

#if __BYTE_ORDER__ != __ORDER_LITTLE_ENDIAN__
#error "packed states are little-endian"
#endif

/* A broken invariant ends the process, and so can never end in a pass. Unlike `assert`, it is always on. */
#define INVARIANT(condition) ((condition) ? (void)0 : broken(#condition, __FILE__, __LINE__))

__attribute__((cold, noreturn)) static void broken(const char *condition, const char *file, int line) {
    fprintf(stderr, "the checker broke an invariant at %s:%d: %s\n", file, line, condition);
    abort();
}

#define MAX_WIDTH 8464 /* bytes in the widest state, and 8 more, so that a field can be read as one word */
#define DELIVERY (1u << MAX_TYPES) /* in a set of types */
#define BOTH 3u                    /* the set of 0 and 1 */
#define ORIGIN 1u
#define ALL_NODES (~(Nodes)0)

/* Loops over the members of a set, lowest first. */
#define EACH(member, set)                                                                                    \
    for (uint32_t rest_ = (set), member; rest_ && (member = rank_of(rest_), true); rest_ &= rest_ - 1)

enum Action { SEND, RELAY, DELIVER };
enum Fate { PROMISED, NEVER };
enum Rivalry { UNRIVALLED, RIVALLED }; /* whether value 1 takes none of a type's locks, or some */

/* Planes of `bits` bits each in a packed state. Bit 0 of a plane belongs to rank `first`. */
typedef struct {
    uint32_t offset, first, bits, planes;
} Field;

/* The messages of one type from senders that no test tells apart. */
typedef struct {
    Nodes senders;
    int largest_count; /* of any test that counts them, so a node has no use for more */
    bool shared;       /* whether some trigger could do without their help by leaning on another channel's */
} Channel;

typedef struct {
    Channel channel[MAX_NODES];   /* by sender */
    Nodes write_alike[MAX_NODES]; /* for each node, those on its channel with the same rules to send it */
    Nodes hear_alike[MAX_NODES];  /* those that every rule sends it to if it sends it to this one */
    Nodes read_alike[MAX_NODES];  /* those that have the same rules that test it */
    Nodes has_lock;               /* the nodes that `send` it */
    Field lock;                   /* a plane for each value */
    Field rivalry;                /* one bit for each Rivalry */
    Field given, withheld;        /* a plane for each unsure sender, in order of rank */
} Type;

typedef struct {
    int type, count;
    Nodes senders;
    int share; /* of its count that one message is, in sixtieths */
} Test;

typedef struct {
    int count;
    uint16_t *index;
} Rules;

typedef struct {
    Nodes at, to;
    int action, type, next, tests;
    int effect;      /* the first rule with the same action, type and targets */
    uint32_t reads;  /* the types that it tests */
    uint32_t writes; /* the type that it sends, or DELIVERY */
    Nodes alone;     /* where its effect cannot fire unless its trigger holds */
    Nodes ringers;   /* the nodes that use `next` to send a type that it tests */
    Rules covers;    /* the effects, its own too, that add nothing once it has fired */
    Rules implies;   /* the other rules whose triggers hold whenever its own does */
    Field fate; /* of its effect: a plane for the nodes that are promised to fire it, and one for never */
    Test test[MAX_TESTS];
    Nodes targets[MAX_NODES];
} Rule;

struct Space {
    int n, types, stage, rules;
    int first_delivery; /* the rules that deliver come after all that send */
    int order[BRANCHES];
    bool is_signed;
    Nodes everyone;
    Nodes deliver_alike[MAX_NODES]; /* for each node, those that have the same deliver rules */
    size_t width;
    const Placement *placements;
    const Cut *cuts;
    uint32_t placement_count, uniform_count;
    const Weights *weights;
    Field placement, consistency;
    Field received, sent, delivered; /* only in literal states */
    Type type[MAX_TYPES];
    Rule rule[]; /* followed by the room for their lists */
};

/* For each type and receiver, a set of senders. Only the number of faulty messages on a channel matters, so
   k of them are always written as the channel's first k unsure senders, whoever really sent them. The
   smaller of two such numbers is then the intersection of their sets. */
typedef struct {
    Nodes senders[MAX_TYPES][MAX_NODES];
} Mail;

/* What is decided about the run's last state. */
typedef struct {
    Placement faulty;
    Cut cut;
    Nodes correct, severed; /* the second are the ends of the cut pairs */
    Nodes sources[2]; /* the liars that have each value. If it is signed, only a lying origin gives them 1 */
    Nodes counted;    /* whose deliveries count */
    Nodes helped;     /* who takes every faulty message */
    bool consistency; /* whether the search is for two values delivered, or for a node that is left out */
    Nodes lock[2][MAX_TYPES];
    uint32_t rivalry[2]; /* the types for which each answer is given */
    Mail given, allowed; /* a node takes at least and at most these of the messages with value 0 */
    Nodes fate[2][MAX_RULES];
} Choices;

/* The clock of Python's time.monotonic. It decides only when to pause or give up, never what is found. */
static inline bool is_past(double deadline) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return (double)now.tv_sec + 1e-9 * (double)now.tv_nsec > deadline;
}

static inline Nodes only(uint32_t node) {
    return (Nodes)1 << node;
}
static inline bool has(uint32_t set, uint32_t member) {
    return set >> member & 1;
}
static inline int size_of(Nodes nodes) {
    return __builtin_popcount(nodes);
}
static inline Nodes first_of(Nodes nodes) {
    return nodes & -nodes;
}
static inline uint32_t rank_of(Nodes nodes) {
    return (uint32_t)__builtin_ctz(nodes);
}

static inline Nodes first_few(Nodes nodes, int count) {
    Nodes few = 0;
    for (; count > 0; count--)
        few |= first_of(nodes & ~few);
    return few;
}

/* The senders whose messages to a node count as faulty: those that are faulty, and those cut from it. */
static inline Nodes unsure_at(const Choices *choices, uint32_t node) {
    return ~choices->correct | (has(choices->severed, node) ? choices->cut.partners[node] : 0);
}

/* Those of the `unsure` senders that are on the channel that `sender` uses for this type. */
static inline Nodes on_channel(const Space *space, int type, uint32_t sender, Nodes unsure) {
    return space->type[type].channel[sender].senders & unsure;
}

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
static inline uint8_t *extend_with(void *(*resize)(void *, size_t), Buffer *buffer, size_t size) {
    if (buffer->used + size + 8 > buffer->room) {
        size_t room = buffer->room + buffer->room / 4 + size + 1024;
        uint8_t *grown = (resize ? resize : realloc)(buffer->bytes, room);
        if (!grown) return NULL;
        buffer->bytes = grown;
        buffer->room = room;
    }
    uint8_t *added = buffer->bytes + buffer->used;
    buffer->used += size;
    return added;
}

static inline uint8_t *extend(Buffer *buffer, size_t size) {
    return extend_with(NULL, buffer, size);
}

/* A state is at least a word wide. Its last word overlaps the one before. */
static inline void copy_state(uint8_t *to, const uint8_t *from, size_t width) {
    for (size_t at = 0; at + 8 < width; at += 8)
        memcpy(to + at, from + at, 8);
    memcpy(to + width - 8, from + width - 8, 8);
}

/* Returns the successor's own copy, or NULL. */
static inline uint8_t *emit(const Space *space, Sink *sink, const uint8_t *state) {
    bool fits = sink && (!sink->capacity || sink->made.used < sink->capacity);
    uint8_t *successor = fits ? extend(&sink->made, space->width) : NULL;
    if (successor)
        copy_state(successor, state, space->width);
    else if (sink)
        sink->status = fits ? NO_MEMORY : SINK_FULL;
    return successor;
}

/* Emits the state that differs from this one in one plane, at these nodes. */
static inline void emit_flipped(const Space *space, Sink *sink, const uint8_t *state, Field field,
                                uint32_t plane, Nodes nodes) {
    uint8_t *successor = emit(space, sink, state);
    if (successor) copy_flipped(successor, state, field, plane, nodes);
}
