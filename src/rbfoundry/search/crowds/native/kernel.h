/* What Python sees of the walk over crowds. cffi reads this file, so it has no directives.

   A crowd is a set of nodes with the same gates. It owns STRIDE slots: its signals, and last its delivery.
   Crowd 0 is the origin, and slot 0 is its broadcast. */

enum { CROWDS = 16, STRIDE = 4, SLOTS = 64, TERMS = 3, MOST_NODES = 32, MOST_MODELS = 4 };
enum { EDIT_KINDS = 24, ODDS_TABLE = 256, UNRANKED = 1000000 };

/* It holds when `count` messages have come. Each signal of `inputs` stands for one from each of its crowd. */
typedef struct {
    uint64_t inputs, doubled; /* the second are those of the first whose messages count twice */
    int count;
    bool relay;
} Term;

/* It fires when any term holds. The walk works out the last two fields. */
typedef struct {
    Term term[TERMS];
    int terms;
    float price;
    uint64_t reads;
} Gate;

typedef struct {
    Gate gate[SLOTS];
    uint8_t size[CROWDS]; /* 0 for a crowd that is not in use */
    int messages, senders, steps;
    uint64_t traffic; /* a hash of how many nodes hear how many messages */
} Circuit;

typedef struct {
    int liars, crashers;
    bool uniform;
} Model;

typedef struct {
    int n, liars, faults;
    int is_signed, trusted; /* trusted: the fewest nodes besides the origin that cannot all forge a value */
    int degree, least_senders; /* the fewest writers of a node, and senders in all, that the theorems allow */
    bool rings;                /* whether `next` may be used */
    int model_count;
    Model models[MOST_MODELS];
} Group;

/* tactics.py describes each of these. */
typedef struct {
    float heat, again, again_if_split, wrong, flaw, basic_flaw, split_flaw, late_flaw, slack, pull, promotion;
    float anchor_gap, patience, probes, audits, audit_states, suspects, proof_states, proof_rest;
    float signal_term, delivery_term, input, doubled, relay, low_count, relay_count, forward;
    float crowd, signal, sender, outsize, lateness, broadcast_reader, echo_reader, excess, excess_squared;
    float climb_edits, more_crowds, more_signals, more_terms, more_inputs, feedback, staged;
} Tactics;

/* Python writes the first group of fields, and the walk the others. */
typedef struct {
    Tactics tactics;
    uint8_t edits[ODDS_TABLE];
    int most_steps; /* 0 for no limit */
    int hurry_to;   /* if not 0, the walk seeks a circuit of so many steps, and ranks by lateness alone */
    int drift_to;   /* messages that the walk is pulled to; 0 to descend */

    Circuit best;          /* the cheapest that has been proved since the start, or else the start */
    int rank;              /* its messages and its toll for senders, or else UNRANKED */
    Circuit near_miss;     /* the last that would have been the best, had its proof not refuted it */
    int64_t clock, gained; /* the work done in all, and when the rank last fell */
    int64_t tried, accepted, replays, states, attacks;
} Panel;

typedef struct Walk Walk;

typedef struct {
    Walk *(*create)(const Group *group, Panel *panel, uint64_t seed);
    void (*destroy)(Walk *walk);
    bool (*start)(Walk *walk, const Circuit *circuit);
    bool (*climb)(Walk *walk, int nodes, int work);
    void (*run)(Walk *walk, int work);
    bool (*prove)(Walk *walk);
} Kernel;

/* The fastest that this machine can run with vectors of up to so many bytes. All give the same results. */
const Kernel *kernel_for(int vector_bytes);
