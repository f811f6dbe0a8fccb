/* A network and its limits, as both annealers take them. cffi reads this file, so it has no directives. */

enum { NODES = 16, KINDS = 4, SLOTS = 64, UNITS = 12 };

typedef struct {
    uint16_t liars, crashers;
    bool uniform;
    uint16_t cut[NODES]; /* for each node, those that it is cut from */
} Placement;

typedef struct {
    int n, limit, most_sends;       /* a limit of 0 is none */
    bool sure_of_itself, is_signed; /* the origin delivers at once; a second value needs a lying origin */
    int price[NODES][NODES];
    int16_t delay[NODES][NODES];
    uint16_t linked[NODES], near[NODES];
    const uint8_t *enough; /* a bit for each node and set of writers: whether Theorem N3 allows them */
    Silences silences;

    /* Only for the annealer over wirings. */
    const uint8_t *can_fail; /* as `enough`: whether they can all be unheard while the node is correct */
    bool origin_relays;      /* it may send a second signal, on hearing that another node has the value */
    int hostile, placement_count;
    const Placement *placements; /* the `hostile` ones, with a faulty origin, come first */

    /* Only for committees. */
    int units;
    uint16_t unit[UNITS]; /* the sets of nodes that a term may leave out; the first is empty */
} Network;
