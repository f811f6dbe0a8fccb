/* What Python sees of the kernel. cffi reads this file too, so it holds only plain declarations. */

#define MAX_NODES 32
#define MAX_TYPES 16
#define MAX_RULES 512
#define MAX_TESTS 8
#define MAX_CHANNELS 512
#define MAX_BEAM 1024
#define MAX_FIRINGS 32768

typedef uint32_t Nodes; /* bit i is rank i */
typedef struct Space Space;

enum Stage { LITERAL, DECISIONS, PLACEMENTS, ORDER, SYMMETRY, BOUNDS, FULL };
enum Goal { INTEGRITY, CONSISTENCY, FINAL };
/* The states fall into three branches, and each asks its questions in an order of its own. */
enum Branch { HONEST_ORIGIN, LYING_ORIGIN, TWO_VALUES, BRANCHES };
enum Order {
    RIVALRY_FIRST = 1,
    HELP_FIRST = 2,
    INFLUENCE_FIRST = 4,
    DOWNSTREAM_FIRST = 8,
    SWEEP_FIRST = 16,
    RELAYS_FIRST = 32
};
enum Status { DONE, MORE, VIOLATION, STATE_LIMIT, NO_MEMORY, SINK_FULL };
enum NoEstimate { OUT_OF_MEMORY = -1, OUT_OF_TIME = -2 };

typedef struct {
    Nodes liars, crashers;
} Placement;
typedef struct {
    uint16_t partners[16];
} Cut; /* for each node of a network, the correct nodes whose messages to it need not arrive */
typedef struct {
    uint64_t crashing[MAX_NODES], lying[MAX_NODES], uniform, cut[256];
} Weights; /* the factors of a placement's checksum */
typedef struct {
    uint64_t states, checksum;
} Tally;
typedef struct {
    Tally generated, received, stored, duplicates, expanded, placements;
} Counters;
typedef struct {
    uint8_t *bytes;
    size_t used, room;
} Buffer;

/* A visited set for one range: the states in order of arrival, a hash index into them, and their counters. */
typedef struct {
    const Space *space;
    Buffer states;
    uint32_t *slots, slot_mask, range;
    uint64_t count, max_states;
    int64_t *room; /* the bytes left to all the stores that share it */
    Counters counters;
    Tally *generated_for, *received_from; /* by range; only in a sharded search */
    /* If set, it takes the place of the heap. It resizes a block, adds zeros, and frees at a size of 0. */
    void *(*resize)(void *block, size_t size);
} Store;

/* Precedes a state that travels. A range's tenure counts how often it has changed hands. */
typedef struct {
    uint16_t source;
    uint8_t source_tenure, tenure;
} Label;

/* A state's range is a hash of its bits under `key`. Range r is held in stores[r], if here, and its states
   travel in outbox route[r], if any. */
typedef struct {
    uint32_t ranges;
    const uint8_t *key, *tenures;
    const int32_t *route;
    Buffer *outboxes;
    Store **stores;
    uint64_t posted;
} Router;

/* Where successors are made. With a router they stay there only if they all have their parent's key. */
typedef struct {
    Buffer made;
    Router *router;
    int status;
    uint64_t swept;  /* the time spent on sweeps, as a number of states that would take as long */
    size_t capacity; /* the most bytes that `made` may hold, or 0 for any number */
    /* While `sliced`, expansion pauses once it has made `allowance` bytes, or at the time `pause_at`. */
    bool sliced, paused;
    int64_t allowance;
    double pause_at;
} Sink;

/* The most faulty messages with value 0 that each node takes, of one type from these senders. */
typedef struct {
    int type;
    Nodes senders;
    uint8_t help[MAX_NODES];
} Help;

/* A violating run in outline. */
typedef struct {
    uint8_t value;
    uint16_t rule;
    Nodes nodes;
} Firing;

typedef struct {
    int goal, firings, channels;
    Placement faulty;
    Cut cut;
    Nodes counted; /* whose deliveries count */
    Nodes locked_to[2][MAX_TYPES], blocked[MAX_TYPES];
    Help channel[MAX_CHANNELS];
    Firing firing[MAX_FIRINGS];
} Attack;

/* `code` holds each rule as: at, action, type, to, next, number of tests, then type, count, senders of each.
   The first `uniform_count` placements are uniform. They, their cuts if any, and the weights must outlive it.
 */
Space *space_new(int n, int types, bool is_signed, int most_liars, int most_unsure, int stage,
                 const uint32_t *code, int rules, const Placement *placements, const Cut *cuts,
                 uint32_t placement_count, uint32_t uniform_count, const Weights *weights);
size_t space_width(const Space *space);
void space_set_order(Space *space, int branch, int order);
int64_t space_estimate(const Space *space, int branch, uint32_t beam, uint64_t enough, double deadline);
bool space_attack(const Space *space, const uint8_t *state, Attack *attack);

int store_insert(Store *store, const uint8_t *batch, size_t count);
void store_free(Store *store);
void store_seed(Store *store, Sink *sink);
int store_expand(Store *store, uint64_t *next, uint64_t end, Sink *sink);
int store_search(Store *store, Buffer *stack, uint64_t quota, double deadline, uint64_t *violating);

uint32_t router_range(const Router *router, const uint8_t *state, size_t width);
int router_deliver(const Router *router, const uint8_t *batch, size_t width, size_t *next, size_t end);

void free(void *memory);
