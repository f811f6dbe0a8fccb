/* Rules out a violating final state for one placement of the faults. bounds.py gives the argument. */

#include <stdbool.h>
#include <stdint.h>
#include <string.h>

#include "bounds.h"

#define EACH(node, set) for (Nodes rest = (set), node; rest && (node = LOWEST(rest), true); rest &= rest - 1)
#define LOWEST __builtin_ctz
#define COUNT __builtin_popcount
#define ONLY(node) ((Nodes)1 << (node))
static const Nodes ORIGIN = 1, EVERYONE = ~(Nodes)0, NO_HELP[TYPES];

/* What is known of the final state that we look for. */
typedef struct {
    Nodes taken[ROWS], untaken[ROWS]; /* steps that it surely takes with 0, and surely does not */
    Nodes zero[ROWS], one[ROWS];      /* the only steps that it can take with each value */
    Nodes locked[TYPES];              /* locks that surely hold 0 */
    Nodes contested[TYPES];           /* the only locks that can hold 1 */
} Bounds;

static inline Nodes heard(const Test *test, const Nodes *steps) {
    Nodes senders = 0;
    for (int i = 0; i < test->feeds; i++)
        senders |= steps[test->feed[i].row] & test->feed[i].senders;
    return senders;
}

/* Whether a trigger holds, given `help` by type and the messages of `steps`: all with 1, correct ones with 0.
 */
static inline bool enabled(Question *q, int row, int node, int value, const Nodes *steps, const Nodes *help) {
    const Step *step = &q->step[row][node];
    Nodes arriving = value ? EVERYONE : q->correct;
    q->effort -= step->triggers;
    for (int i = 0; i < step->triggers; i++) {
        const Test *t = step->trigger[i].test, *end = t + step->trigger[i].tests;
        if (value && t == end) continue;
        while (t < end && COUNT((heard(t, steps) & arriving) | (help[t->type] & t->senders)) >= t->threshold)
            t++;
        if (t == end) return true;
    }
    return false;
}

/* The nodes at which a lock with 1 might hold back this row's step with 0. */
static inline Nodes excused(const Question *q, const Bounds *b, int row) {
    return q->obeys_lock[row] ? b->contested[q->type[row]] : 0;
}

/* Bound 1: all that the liars can start with 1. */
static void bound_one(Question *q, Bounds *b) {
    Nodes one[ROWS] = {0}, lies[TYPES];
    for (int type = 0; type < TYPES; type++)
        lies[type] = q->liars, b->contested[type] = 0;
    for (bool again = true; again;) {
        again = false;
        for (int row = DELIVER + 1; row < q->rows; row++) {
            Nodes locked = b->locked[q->type[row]];
            EACH (node, b->one[row] & ~one[row] & ~(q->obeys_lock[row] ? locked : 0))
                if (enabled(q, row, node, 1, one, lies)) one[row] |= ONLY(node), again = true;
            b->contested[q->type[row]] |= one[row] & ~locked;
        }
    }
    EACH (node, b->one[DELIVER])
        if (enabled(q, DELIVER, node, 1, one, lies)) one[DELIVER] |= ONLY(node);
    memcpy(b->one, one, sizeof one);
}

/* Bound 2: all that must follow with 0. It is false if that includes a step which cannot be taken. */
static bool force(Question *q, Bounds *b) {
    for (bool again = true; again;) {
        again = false;
        for (int row = DELIVER + 1; row < q->rows; row++) {
            EACH (node, q->at[row] & ~q->liars & ~b->taken[row] & ~excused(q, b, row))
                if (enabled(q, row, node, 0, b->taken, NO_HELP)) b->taken[row] |= ONLY(node), again = true;
            if (b->taken[row] & ~b->zero[row]) return false;
        }
    }
    EACH (node, q->at[DELIVER] & q->correct & ~b->taken[DELIVER])
        if (enabled(q, DELIVER, node, 0, b->taken, NO_HELP)) b->taken[DELIVER] |= ONLY(node);
    return true;
}

/* Whether more help can make these tests hold, without forcing a step that the node does not take. */
static bool helped(Question *q, const Bounds *b, int node, const Test *test, int tests, Nodes *help) {
    if (!tests) {
        for (int row = 0; row < q->rows; row++)
            if (b->untaken[row] & ~excused(q, b, row) & ONLY(node) &&
                enabled(q, row, node, 0, b->taken, help))
                return false;
        return true;
    }
    Nodes sent = heard(test, b->zero), before = help[test->type];
    Nodes sure = (sent & q->correct) | (before & test->senders);
    Nodes offered = (sent | (q->liars & test->senders)) & ~sure;
    int lacking = test->threshold - COUNT(sure);
    if (lacking <= 0) return helped(q, b, node, test + 1, tests - 1, help);
    if (lacking > COUNT(offered)) return false;
    bool found = false;
    for (Nodes some = offered; some && !found && q->effort-- > 0; some = (some - 1) & offered) {
        help[test->type] = before | some;
        found = COUNT(some) == lacking && helped(q, b, node, test + 1, tests - 1, help);
    }
    help[test->type] = before;
    return found;
}

static inline bool possible(Question *q, const Bounds *b, int row, int node, Nodes *help) {
    const Step *step = &q->step[row][node];
    q->effort -= step->triggers;
    for (int i = 0; i < step->triggers; i++)
        if (helped(q, b, node, step->trigger[i].test, step->trigger[i].tests, help)) return true;
    return false;
}

/* Bound 3: all that can be derived with 0. It returns the earliest undecided step that is contested or at one
   of the `wanted` nodes, as row * NODES + node, or else -1. */
static int bound_zero(Question *q, Bounds *b, Nodes wanted) {
    Nodes before[ROWS], help[TYPES] = {0};
    memcpy(before, b->zero, sizeof before);
    memset(b->zero, 0, sizeof before);
    int earliest = -1;
    for (bool again = true; again;) {
        again = false;
        for (int row = DELIVER + 1; row < q->rows; row++)
            EACH (node, before[row] & ~b->zero[row]) {
                if (!possible(q, b, row, node, help)) continue;
                b->zero[row] |= ONLY(node), again = true;
                if (earliest < 0 && ~b->taken[row] & (wanted | excused(q, b, row)) & ONLY(node))
                    earliest = row * NODES + node;
            }
    }
    EACH (node, before[DELIVER])
        if (possible(q, b, DELIVER, node, help)) b->zero[DELIVER] |= ONLY(node);
    return earliest;
}

/* The nodes that can be exchanged with this one without changing the rules, the faults or what is known. */
static Nodes twins(const Question *q, const Bounds *b, int node) {
    Nodes me = ONLY(node), alike = q->class_of[node] & ~q->liars & (q->faulty & me ? q->faulty : q->correct);
    for (int row = 0; row < q->rows && alike != me; row++) {
        alike &= b->taken[row] & me ? b->taken[row] : ~b->taken[row];
        alike &= b->untaken[row] & me ? b->untaken[row] : ~b->untaken[row];
    }
    return alike;
}

static Answer search(Question *q, Bounds b) {
    if (!force(q, &b)) return RULED_OUT;
    Nodes left_out = q->correct & ~b.taken[DELIVER], wronged = left_out | b.one[DELIVER];
    if (!wronged) return RULED_OUT;
    int step = bound_zero(q, &b, left_out ? q->correct : 0);
    if (q->effort <= 0) return TOO_HARD; /* `helped` may have stopped short */
    for (int row = 0; row < q->rows; row++)
        if (b.taken[row] & ~b.zero[row]) return RULED_OUT;
    bool invalid = q->correct & ORIGIN, forged = b.one[DELIVER] && !(q->liars & ORIGIN);
    bool split = b.zero[DELIVER] && COUNT(b.zero[DELIVER] | wronged) >= 2;
    if (!invalid && !forged && !split) return RULED_OUT;
    if (step < 0 && !(left_out & b.zero[DELIVER])) return OPEN;
    if (step < 0) step = DELIVER * NODES + LOWEST(left_out & b.zero[DELIVER]);

    int row = step / NODES, node = step % NODES;
    Bounds taking = b;
    taking.taken[row] |= ONLY(node);
    if (excused(q, &b, row) & ONLY(node)) {
        taking.locked[q->type[row]] |= ONLY(node);
        bound_one(q, &taking);
    }
    Answer answer = search(q, taking);
    if (answer != RULED_OUT) return answer;
    b.untaken[row] |= twins(q, &b, node);
    b.zero[row] &= ~b.untaken[row];
    return search(q, b);
}

Answer rule_out(Question *q) {
    Bounds b = {0};
    for (int row = 0; row < q->rows; row++)
        b.zero[row] = b.one[row] = q->at[row] & (row == DELIVER ? q->counted : ~q->liars);
    bound_one(q, &b);
    return search(q, b);
}
