/* What Python sees of the committee annealer. cffi reads this file, so it has no directives.

   Node i owns slots 4i to 4i+3, and slot 0 is the origin's broadcast. A member of the committee has a signal
   of each kind. Any other node has only FINAL, and its other slots forward. */

enum { TERMS = 8 };

enum {
    VOTE,   /* the value is the origin's, unless the origin lies */
    UNIQUE, /* no other value can be delivered */
    FINAL,  /* every correct node will deliver it */
    FORWARD /* it passes on one signal of another node */
};

/* The tables of cases, which cases.py describes. */
enum { INVENTED, OUTVOTED, OWED, UNDECIDED, TABLES };

/* It holds on `count` of the inputs. `part` says how they were picked from what the node hears. */
typedef struct {
    uint64_t inputs;
    int count, part;
} Term;

typedef struct {
    int terms;
    Term term[TERMS];
} Gate;

typedef struct {
    uint64_t heard[NODES];
    uint8_t source[SLOTS]; /* the signal that a slot forwards, or else the slot itself */
} Wiring;

typedef struct {
    Wiring wiring;
    Gate gate[NODES][FORWARD];
} Plan;

typedef struct {
    unsigned members, voters;
    bool relays_votes; /* a member relays its vote once the value is unique, and deliveries count votes */
    int blocks[TABLES];
    const void *table[TABLES];
} Committee;

/* All are prices: the toll is on each message, and the weight on each part by which a limit is missed. */
typedef struct {
    float heat, toll, late_weight;
} Tactics;

typedef struct {
    Plan now, best;   /* the best is the cheapest within the limits */
    int lack, excess; /* how far it is from right, and how far over the limits */
    int price, best_price, best_delay, best_sends;
    int64_t edits, derived, accepted, scans, work;
} Progress;

typedef struct Annealer Annealer;

Annealer *annealer_new(const Network *network, const Committee *committee, Progress *progress, uint64_t seed);
void free(void *memory);
void annealer_start(Annealer *annealer, const Wiring *wiring);
void annealer_mend(Annealer *annealer, int work);
int annealer_delay(Annealer *annealer);
void annealer_run(Annealer *annealer, Tactics tactics, int work);
void annealer_resume(Annealer *annealer);
void annealer_tidy(Annealer *annealer, int slot);
