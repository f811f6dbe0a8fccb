/* What Python sees of the branch and bound. cffi reads this file, so it has no directives.

   A step is what one node does by all of its rules with one action, type and set of targets. Steps are laid
   out in rows with a column for each node, so a set of steps is one set of nodes for each row. */

enum { NODES = 32, ROWS = 32, TYPES = 16, DELIVER = 0 /* the first row */ };
typedef uint32_t Nodes;

typedef struct {
    int type, threshold;
    Nodes senders;
    int feeds;
    const struct Feed { /* the senders whose steps in a row reach the node that tests */
        int row;
        Nodes senders;
    } * feed;
} Test;

typedef struct {
    int triggers;
    const struct Trigger { /* with no tests, it is `on broadcast` */
        int tests;
        const Test *test;
    } * trigger;
} Step;

typedef struct {
    int rows, type[ROWS];
    bool obeys_lock[ROWS];
    Nodes at[ROWS], class_of[NODES], sure[NODES]; /* `sure` senders' messages must reach the node */
    Step step[ROWS][NODES];
    Nodes liars, forgers, faulty, correct, counted; /* `forgers` can send 1; `counted` deliveries count */
    int64_t effort, branches; /* how many more triggers may be tried; how many branches were */
    float merit[ROWS][NODES]; /* a running mean of how many of a step's two branches end at once */
} Question;

typedef enum { RULED_OUT, OPEN, TOO_HARD } Answer;
Answer rule_out(Question *question);
