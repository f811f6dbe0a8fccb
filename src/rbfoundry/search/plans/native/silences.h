/* A network's placements with a correct origin, as they are timed. cffi reads this file. */

enum { NEVER = 16000 }; /* ticks; twice this fits in 16 bits */

typedef struct {
    int count;
    const uint16_t *nodes,
        *cuts; /* for each: its faulty nodes, and 16 sets of those that a node is cut from */
} Silences;
