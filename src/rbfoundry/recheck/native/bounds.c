/* Rules out a violating final state for one placement of the faults. bounds.py gives the argument. */

#include <stdbool.h>
#include <stdint.h>
#include <string.h>

#include "bounds.h"

#define EACH(node, set) for (Nodes rest = (set), node; rest && (node = LOWEST(rest), true); rest &= rest - 1)
#define LOWEST __builtin_ctz
#define COUNT __builtin_popcount
#define ONLY(node) ((Nodes)1 << (node))
static const Nodes ORIGIN = 1, NO_HELP[TYPES];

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

/* Whether a trigger holds on sure senders' `steps` and `help` by type. NULL stands for all possible help. */
static inline bool enabled(Question *q, int row, int node, int value, const Nodes *steps, const Nodes *help) {
    const Step *step = &q->step[row][node];
    Nodes lying = value ? q->forgers : q->liars;
    q->effort -= step->triggers;
    for (int i = 0; i < step->triggers; i++) {
        const Test *t = step->trigger[i].test, *end = t + step->trigger[i].tests;
        if (value && t == end) continue;
        for (; t < end; t++) {
            Nodes sent = heard(t, steps) & (help ? q->sure[node] : ~(Nodes)0);
            if (COUNT(sent | ((help ? help[t->type] : lying) & t->senders)) < t->threshold) break;
        }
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
    Nodes one[ROWS] = {0};
    memset(b->contested, 0, sizeof b->contested);
    for (bool again = true; again;) {
        again = false;
        for (int row = DELIVER + 1; row < q->rows; row++) {
            Nodes locked = b->locked[q->type[row]];
            EACH (node, b->one[row] & ~one[row] & ~(q->obeys_lock[row] ? locked : 0))
                if (enabled(q, row, node, 1, one, NULL)) one[row] |= ONLY(node), again = true;
            b->contested[q->type[row]] |= one[row] & ~locked;
        }
    }
    EACH (node, b->one[DELIVER])
        if (enabled(q, DELIVER, node, 1, one, NULL)) one[DELIVER] |= ONLY(node);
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
    EACH (node, q->correct & ~b->taken[DELIVER]) {
        if (!enabled(q, DELIVER, node, 0, b->taken, NO_HELP)) break; /* one node left out is enough */
        b->taken[DELIVER] |= ONLY(node);
    }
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
    Nodes sure = (sent & q->sure[node]) | (before & test->senders);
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

static inline bool possible(Question *q, const Bounds *b, int row, int node, Nodes wary, Nodes *help) {
    if (!(wary & ONLY(node))) return enabled(q, row, node, 0, b->zero, NULL);
    const Step *step = &q->step[row][node];
    q->effort -= step->triggers;
    for (int i = 0; i < step->triggers; i++)
        if (helped(q, b, node, step->trigger[i].test, step->trigger[i].tests, help)) return true;
    return false;
}

/* Bound 3: all that can be derived with 0. Only `wary` nodes have a step that help must not force. */
static void bound_zero(Question *q, Bounds *b) {
    Nodes before[ROWS], help[TYPES] = {0}, wary = b->untaken[DELIVER];
    for (int row = DELIVER + 1; row < q->rows; row++)
        before[row] = b->zero[row], b->zero[row] = 0, wary |= b->untaken[row] & ~excused(q, b, row);
    for (bool again = true; again;) {
        again = false;
        for (int row = DELIVER + 1; row < q->rows; row++)
            EACH (node, before[row] & ~b->zero[row])
                if (possible(q, b, row, node, wary, help)) b->zero[row] |= ONLY(node), again = true;
    }
    EACH (node, b->zero[DELIVER]) {
        if (!possible(q, b, DELIVER, node, wary, help))
            b->zero[DELIVER] &= ~ONLY(node);
        else if (b->taken[DELIVER] >> node <= 1)
            break; /* one delivery is enough */
    }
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
    q->branches++;
    Nodes left_out = q->correct & ~b.taken[DELIVER];
    if (!left_out && !b.one[DELIVER]) return RULED_OUT;
    bound_zero(q, &b);
    if (q->effort <= 0) return TOO_HARD; /* `helped` may have stopped short */
    bool owed = q->correct & ORIGIN || b.zero[DELIVER], forged = b.one[DELIVER] && !(q->liars & ORIGIN);
    if (!owed && !forged) return RULED_OUT;

    int row = DELIVER, node = 0; /* Deliveries come last. Only locks matter once no node can be left out. */
    for (int r = 0; r < q->rows; r++) {
        if (b.taken[r] & ~b.zero[r]) return RULED_OUT;
        EACH (at, b.zero[r] & ~b.taken[r] & ((left_out ? q->correct : 0) | excused(q, &b, r)))
            if (row == DELIVER || q->merit[r][at] > q->merit[row][node]) row = r, node = at;
    }
    if (row == DELIVER && !(left_out & b.zero[DELIVER])) return OPEN;

    Bounds taking = b;
    taking.taken[row] |= ONLY(node);
    if (excused(q, &b, row) & ONLY(node)) taking.locked[q->type[row]] |= ONLY(node), bound_one(q, &taking);
    int64_t start = q->branches;
    Answer answer = force(q, &taking) ? search(q, taking) : RULED_OUT;
    if (answer != RULED_OUT) return answer;
    int64_t middle = q->branches;
    b.untaken[row] |= twins(q, &b, node);
    b.zero[row] &= ~b.untaken[row];
    answer = search(q, b);
    int ended = (middle <= start + 1) + (q->branches == middle + 1);
    q->merit[row][node] += (ended - q->merit[row][node]) / 16;
    return answer;
}

Answer rule_out(Question *q) {
    Bounds b = {0};
    for (int row = 0; row < q->rows; row++)
        b.zero[row] = b.one[row] = q->at[row] & (row == DELIVER ? q->counted : ~q->liars);
    bound_one(q, &b);
    return force(q, &b) ? search(q, b) : RULED_OUT;
}
