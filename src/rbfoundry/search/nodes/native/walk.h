/* What Python sees of the walk over per-node protocols. cffi reads this file, so it has no directives.

   A per-node protocol is a net of gates. Each node owns a run of slots: some signals, and last its delivery.
   Slot 0 is the origin's broadcast. Nothing names a receiver: a signal is sent to the nodes that read it. */

enum { SLOTS = 64, TERMS = 6, MOST_NODES = 21, MOST_STEPS = 12, MOST_COUNT = 16 };
enum { MOVE_KINDS = 23, GATE_TRAITS = 16, ODDS_TABLE = 256, SIGHTINGS = 8 };
enum { EDITED_TERMS = 4 }; /* the most that an edit may give a gate */
enum { LATE = 100000000 }; /* counts as this many messages more, where nets are ranked */

/* One or two tests, "count of these signals". A second count of 0 means that there is one, and the second set
   then holds those of its signals that are doubled: they count twice. */
typedef struct {
    uint64_t from[2];
    int8_t count[2];
    bool relay;
} Term;

/* It fires when any of its terms holds. `worth` and `reads` follow from them. A signal has a lock of its own,
   unless others of its node have the same `lock` and that is not 0. No node may read two that share one. */
typedef struct {
    Term term[TERMS];
    int16_t lock;
    int8_t terms;
    bool follows; /* a signal that is also relayed when its node delivers */
    float worth;
    uint64_t reads;
} Gate;

/* The slots of the faulty nodes. */
typedef struct {
    uint64_t liars, crashers;
    bool uniform;
} Placement;

/* A run in normal form. Value 1 goes first, with every faulty message, and takes each lock that it reaches
   outside `kept`. Value 0 follows, and each node hears only the signals in its `helps`. */
typedef struct {
    Placement placement;
    uint64_t kept, helps[MOST_NODES];
} Scenario;

/* Only the first `core` nodes may send. The last node stands for `copies` like nodes. */
typedef struct {
    int size, core, stride, copies, liars, degree; /* degree: the fewest nodes that each must hear from */
    int is_signed, trusted; /* trusted: the fewest nodes besides the origin that cannot all forge a value */
    int discount;           /* the messages of those copies that are only imagined */
    int pool, placement_count; /* pool: the room for scenarios with a faulty origin */
    const Placement *placements;
} Group;

/* Everything that is a matter of policy. It may change between calls. */
typedef struct {
    uint8_t moves[ODDS_TABLE];  /* a move is drawn evenly from this table */
    float heat, again, twins;   /* again: the odds of one more edit; twins: that like gates follow an edit */
    float weight, raise, decay; /* of a scenario: at first, more while it wins, and the return to the first */
    int slack;                  /* savings beyond this, from the anchor, earn nothing */
    int probe_gap, anchor_gap;  /* work between single probes, and between tries at a new anchor */
    int mutants;                /* that an anchor must survive */
    int patience;               /* more work without a new anchor, before going back to the last */
    int calm, proof_gap;        /* work before a brief proof: since the last gain, and since the last proof */
    int brief_states;           /* that such a proof may visit, for each placement */
    int ceiling, full_calm;     /* a full proof is for a net that ranks no higher, after this much calm */
    float proof_rest;           /* and after this multiple of the last one's work */
    int audits, audit_states;   /* placements that are searched a little before each anchor, and how far */
    int doubts;                 /* refutations in a row, before going back to the last proved net */
    int memory;                 /* accepted moves for which `critical` lanes are trusted */
    int steps;                  /* the limit, or 0 */
    float late_price, late_rise; /* of a node that misses it: at first, and its growth while any does */
    int drift_to;                /* if not 0, the walk seeks this many messages instead of the fewest */
    float drift_pull;
    float promotion;   /* the odds that a scenario which stops an edit moves to the first block */
    int cycle, cycles; /* from node 1 on, this many runs of `cycle` nodes, whose rotation keeps the net */
    bool sighting;     /* whether anchors are reported */
    bool all_follow;   /* otherwise a signal can only cease to follow */
    float gate_value[GATE_TRAITS];
    float fan_value[3][MOST_NODES];   /* by readers: of the broadcast, of a signal that reads it, of others */
    float heard_value[2][SLOTS];      /* by messages heard: at the origin, and at others */
    float sender_value, double_value; /* for a node that sends; for a second message on one link */
} Tactics;

/* A net that no scenario beats. `messages` is 0 if there is none. */
typedef struct {
    Gate gate[SLOTS];
    int messages, steps, senders;
    float worth;
    bool brief;       /* the proof */
    uint64_t outline; /* see outline.h */
} Proved;

typedef struct {
    Proved last, cheapest[MOST_STEPS + 1]; /* cheapest: by steps, since Python last cleared them */
    Proved sightings[SIGHTINGS];           /* unproved anchors of different outlines, from the last run */
    int sighted;
    Gate refuted[SLOTS]; /* the last net that passed the pool and then failed */
    int fewest, lowest;  /* the least rank in this descent of a proved net, and of an anchor; or 0 */
    int64_t moves, replays, accepted, probes, probe_hits, proofs, refutations, states;
} Progress;

typedef struct Walk Walk;

Walk *walk_new(const Group *group, const Tactics *tactics, Progress *progress, uint64_t seed);
void free(void *memory);
void walk_start(Walk *walk, const Gate *gates);
void walk_prove(Walk *walk, bool brief);
void walk_run(Walk *walk, int work);
