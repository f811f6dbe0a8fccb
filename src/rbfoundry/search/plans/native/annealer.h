/* What Python sees of the annealer over wirings. cffi reads this file, so it has no directives.

   A wiring says only who hears which signal. Node i owns slots 4i to 4i+3, one for each kind of signal, and
   slot 0 is the origin's broadcast. When a signal is sent follows from its kind and from what its node hears.
 */

enum { MOST_INPUTS = 15, TABLE_WORDS = 512, FORGERY_WORDS = 128 };
enum { EDIT_KINDS = 13, ODDS_TABLE = 256 };

/* What the sender knows of the value. The first two take a lock, and are also relayed once it is UNIQUE. */
enum {
    AUTHENTIC, /* it is the origin's, unless the origin lies */
    HEARD,     /* nothing: some node has said it */
    UNIQUE,    /* no other can be delivered */
    FINAL      /* it has heard all that it can count on hearing, and so delivers */
};

typedef struct {
    uint64_t heard[NODES];
    uint64_t flipped[SLOTS]; /* the exceptions to what a signal of its kind reads */
} Wiring;

/* A way to push a value that must not be delivered: the liars send it, and the barred voters do not. */
typedef struct {
    uint16_t liars, barred;
} Forgery;

/* Heat and weights are prices. It may change between calls. */
typedef struct {
    uint8_t edits[ODDS_TABLE];        /* an edit is drawn evenly from this table */
    float heat, again;                /* again: the odds of one more edit */
    float toll, flip_toll, step_toll; /* for each message, each exception, and each step of a rule */
    float weight, rise;               /* of a scenario: at first, and more for each period in which it wins */
    float late_weight, late_rise;     /* the same for each part by which a limit is missed */
    float near_miss;                  /* parts: with fewer missing, that weight rises ever faster */
    float growth, decay;      /* a share of a weight that it gains besides, and its return to the first */
    float starving;           /* a share more, for each vote or delivery that a correct origin's run lacks */
    float promotion;          /* the odds that a scenario which stops an edit moves to the first block */
    float focus, restraint;   /* the odds that an edit is aimed at a flaw, and then at a node that delivers */
    float haste, haste_again; /* the odds that an edit is aimed at lateness, and that one more is too */
    float hope;   /* the share of the scenarios' weight that any other edit is expected to save, at most */
    bool tidying; /* a wiring is also better if it is as cheap, and has smaller rules */
    int audit_states, proof_states; /* for one placement: after any edit, and in a proof */
    int further_audits;             /* after a proof has failed */
    int reweigh_period;             /* work */
} Tactics;

typedef struct {
    Wiring now, best; /* the best is the cheapest that was proved within the limits */
    int price, best_price, best_delay, best_sends, best_size, flaws;
    int64_t edits, derived, accepted, proofs, refutations, states, replays, work;
} Progress;

/* A function of the signals that it reads. Bit p of the table is for those that p picks out, in order. */
typedef struct {
    uint64_t reads, table[TABLE_WORDS];
} Condition;

/* A scenario as sets of nodes, so that it can move to another network. `open` are the locks that stay free.
 */
typedef struct {
    uint16_t liars, crashers, cut, open[2], eager, helps[NODES];
} Trace;

typedef struct Annealer Annealer;

Annealer *annealer_new(const Network *network, const Tactics *tactics, Progress *progress, uint64_t seed);
void free(void *memory);
bool annealer_start(Annealer *annealer, const Wiring *wiring, const Forgery *forgeries, int honest,
                    int count);
int annealer_take_traces(Annealer *annealer, Trace *traces, int most);
void annealer_give_traces(Annealer *annealer, const Trace *traces, int count);
void annealer_run(Annealer *annealer, int work);
const Condition *annealer_condition(const Annealer *annealer, int slot);
bool annealer_narrow(Annealer *annealer, int slot, const Condition *condition);
bool annealer_confirm(Annealer *annealer);
