/* The screens' interface. cffi reads this file, and rows.py mirrors Entry as a numpy type. */

#define NODES 32
#define ROLES 7 /* the origin, five sized roles, and the remaining nodes */
#define RULES 12
#define TESTS 2
#define TYPES 7 /* 0 stands for "broadcast" in a test and for "deliver" in an action */
#define TRIALS 48
#define LIBRARY 24
#define MEMO 4096

typedef uint32_t Nodes; /* a set of ranks */

enum { OFF, SEND, RELAY, DELIVER };
enum { FROM_NONE, FROM_HALF, FROM_ALL };                      /* what a count's offset is measured from */
enum { PASSED, QUIET, FLOOD, INTEGRITY, VALIDITY, TOTALITY }; /* kinds of trial; QUIET has no faulty node */
enum { DEAD, FIRED, ONE_SHORT, FAR_SHORT, UNHEARD, LOCKED };  /* how a rule fared in a counterexample */
#define HELPED 5 /* added to a fate when faulty nodes' messages made the rule fire somewhere */

/* A candidate as the policy writes it. Sets are bit masks over roles. */
typedef struct {
    int8_t type, senders, anchor, offset;
} TestGene;
typedef struct {
    int8_t action, type, to, next, at;
    TestGene tests[TESTS];
    int8_t spare[3];
} RuleGene;
typedef struct {
    int8_t sizes[14];
    int8_t deadline; /* a later delivery fails validity; 0 for none */
    int8_t absent;   /* nodes that it leaves out */
    RuleGene rules[RULES];
} Row;

typedef struct {
    int8_t level; /* trials passed, the run with no faulty node included */
    int8_t kind;  /* the trial that failed */
    int8_t steps;
    int8_t victim, witness; /* the roles of a node that was wronged and of one that delivered */
    int8_t occupied;        /* the roles that have members */
    int16_t messages;
    int16_t bulk;     /* rules, tests and roles, counted together */
    int16_t ringed;   /* whether a rule with a test uses `next` */
    uint32_t digest;  /* equal for rows that express the same rules in the same slots */
    uint32_t traffic; /* equal for rows whose nodes receive as many messages, in any order of ranks */
    int8_t fates[RULES];
    int8_t gaps[RULES];     /* what to add to a rule's first count for it to fare otherwise */
    int8_t starved[RULES];  /* the role of the node that came nearest to firing it */
    int8_t heard[ROLES][8]; /* by type, the correct senders that reached a starved node of each role */
} Report;

/* `pruned` is `genes` as expressed: no dead parts, counts in the offsets and set sizes in the anchors. */
typedef struct {
    Row genes, pruned;
    Report report;
    int32_t lineage[3]; /* the policy's own */
} Entry;

/* A grading trial is weaker than a later one. It only tells a near miss from a far one. */
typedef struct {
    int kind, liars, crashes, uniform, grading;
} Trial;

/* A generalised counterexample: it can be played against any candidate of the same group size. */
typedef struct {
    Nodes liars, crashers;
    int uniform;
    Nodes turned[TYPES];      /* nodes whose lock the other value takes if it can */
    Nodes open[TYPES][NODES]; /* senders whose messages with the watched value reach each node */
} Attack;

typedef struct {
    int n, trial_count, attack_count;
    int probes, grades; /* whether to make up attacks, and whether to run the grading trials */
    uint64_t random;
    Trial trials[TRIALS];
    uint8_t order[LIBRARY]; /* the library, most recently useful first */
    Attack attacks[LIBRARY];
    Report memo[MEMO];
} Screen;

/* Prunes and costs each entry, and tries it with no faulty node. One that passes gets level 1. */
void screen_cost(Screen *screen, int count, Entry *entries);

/* Puts the entries that `order` names through the trials, until `quota` have passed. Returns how many it
 * tried. More `effort` tries more attacks, and only an effort of 1 trusts the memo. */
int screen_try(Screen *screen, int count, const int64_t *order, Entry *entries, int quota, int effort);

/* Puts an attack at the front of the library, and forgets the passes that it might overturn. */
void screen_learn(Screen *screen, const Attack *attack);
