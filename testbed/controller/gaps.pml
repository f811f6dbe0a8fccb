/* The controller's rules for a gap that one member alone claims in a sealed epoch (machine/lone_word.py).
 *
 * Three members are correct, and the fourth lies until the run turns calm. It may tell any of them of a gap
 * of one slot or two, and add its word to any count. Members restart at any time before that. The liar may
 * also raise its claim at a member for ever, so that one endorsement always awaits that member's disk. With
 * HOLDER the first member has truly pruned one slot, and the others believe it.
 *
 * Checked: when nothing is left to do, all have passed the same slots. With HOLDER, that is at least one.
 * Each PLANT_ macro takes one rule out, and must lead to a violation.
 */

#define N 3

/* Counts of slots, by member. */
byte endorsed[N], saved[N];
byte heard[N * N]; /* by hearer and teller, on their present connection */
byte passed[N];    /* it has skipped or pruned them, and reports that */
bit rising[N];
bit blocked; /* the first member has taken a value of the liar in the gap, which waits for ever */
bit calm;

#define LIAR (!calm)
#define NEXT(i) ((i + 1) % N)
#define LAST(i) ((i + 2) % N)
#define HEARD(i, j) heard[N * (i) + (j)]
#define CLAIMS(i, j, count) (passed[j] >= count || HEARD(i, j) >= count)
#define PEERS(i, count) (CLAIMS(i, NEXT(i), count) + CLAIMS(i, LAST(i), count) + LIAR)
#define FLOORS(i, count) ((passed[NEXT(i)] >= count) + (passed[LAST(i)] >= count) + LIAR)

#ifdef HOLDER
#define IS_TOLD(count) (LIAR || count == 1)
#else
#define IS_TOLD(count) LIAR
#endif

#ifdef PLANT_SKIP_ON_ONE_WORD
#define QUORUM 1
#else
#define QUORUM 3
#endif

#ifdef PLANT_NO_FOLLOWING
#define FOLLOWS(i, count) false
#else
#define FOLLOWS(i, count) (PEERS(i, count) >= 2)
#endif

#ifdef PLANT_SKIP_ALL_THAT_IS_ENDORSED
#define AGREED(i, count) (1 + PEERS(i, 1) >= QUORUM)
#else
#define AGREED(i, count) (1 + PEERS(i, count) >= QUORUM)
#endif

#if defined(PLANT_TOLD_BEFORE_SAVED)
#define TELLS(i) endorsed[i]
#elif defined(PLANT_SILENT_WHILE_SAVING)
#define TELLS(i) ((rising[i] || endorsed[i] > saved[i]) -> 0 : saved[i])
#else
#define TELLS(i) saved[i]
#endif

#ifdef PLANT_BLOCKED_NEVER_SKIPS
#define MAY_SKIP(i, count) (passed[i] < count && !(blocked && i == 0))
#else
#define MAY_SKIP(i, count) (passed[i] < count)
#endif

#define TELL(i, j) :: d_step { TELLS(i) > HEARD(j, i) -> HEARD(j, i) = TELLS(i) }

#define STEPS(i, count) \
    :: d_step { endorsed[i] < count && (IS_TOLD(count) || FOLLOWS(i, count)) -> endorsed[i] = count } \
    :: d_step { MAY_SKIP(i, count) && endorsed[i] >= count && AGREED(i, count) -> passed[i] = count } \
    :: d_step { MAY_SKIP(i, count) && FLOORS(i, count) >= 2 -> passed[i] = count }

active [N] proctype member() {
end:
    do
    STEPS(_pid, 1)
    STEPS(_pid, 2)
    TELL(_pid, NEXT(_pid))
    TELL(_pid, LAST(_pid))
    :: d_step { saved[_pid] < endorsed[_pid] -> saved[_pid] = endorsed[_pid] }
    :: d_step { LIAR && endorsed[_pid] == 2 -> rising[_pid] = 1 }
    /* A restart. */
    :: d_step {
        !calm -> endorsed[_pid] = saved[_pid]; rising[_pid] = 0;
        HEARD(_pid, NEXT(_pid)) = 0; HEARD(NEXT(_pid), _pid) = 0;
        HEARD(_pid, LAST(_pid)) = 0; HEARD(LAST(_pid), _pid) = 0
    }
    od
}

active proctype judge() {
#ifdef HOLDER
    passed[0] = (passed[0] -> passed[0] : 1);
#else
    blocked = !passed[0];
#endif
    calm = 1;
    timeout -> assert(passed[0] == passed[1] && passed[1] == passed[2])
}
