/* What Python sees of the placer of shapes. cffi reads this file, so it has no directives. */

enum { GONE = 16 }; /* the place of a shape's node that the network has no room for */
enum { CROSSES = 1, TO_CORE = 2, MESSAGE_SORTS = 4 };
enum { FEW_WRITERS, BONDS, CORE_BONDS, CORE_GONE, NO_VOTE, MISFITS };

/* Who writes to whom in a proven plan. The origin is node 0, in site 0. */
typedef struct {
    uint64_t heard[NODES];
    uint16_t mates[NODES], fellows[NODES], core, voters; /* a node's site; and those that fail with it */
    uint8_t n, site[NODES], busiest[NODES], engine, most_sends, slowness;
} Outline;

/* The network that asks, and what the ranker expects each part of a placing to cost. */
typedef struct {
    int n, sites;
    uint16_t site[NODES], mates[GONE + 1], linked[NODES], fellows[GONE + 1];
    float message[MESSAGE_SORTS][GONE + 1][GONE + 1], newcomer[NODES], misfit[MISFITS];
    const uint8_t *enough, *too_few; /* as in a Network; and a bit for each set that cannot vote */
} Target;

typedef struct {
    int shape, misfits[MISFITS];
    float forecast;
    uint8_t place[NODES];
} Placing;

void place(const Target *target, const Outline *outlines, Placing *placings, int count, int edits,
           uint64_t seed);
