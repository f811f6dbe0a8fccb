/* The controller's rules for a gap that one member alone claims in a sealed epoch (machine/lone_word.py).
 *
 * Three members are correct, and the fourth lies until the run turns calm. It may tell any of them of a gap,
 * which some believe, and add its word to any count. Members restart at any time before that. With HOLDER the
 * first member has truly pruned the slots, and the others believe it.
 *
 * Checked: when nothing is left to do, all have passed the gap or none has. With HOLDER, all have.
 * Each PLANT_ macro takes one rule out, and must lead to a violation.
 */

#define N 3

bit endorsed[N], saved[N];
bit told[N];   /* its endorsement has left, and may be counted even after it has forgotten it */
bit passed[N]; /* it has skipped or pruned the slots, and reports that */
bit calm;

#define LIAR (!calm)
#define CLAIMS(j) (passed[j] || (told[j] && (endorsed[j] || !calm)))
#define PEERS(i) (CLAIMS((i + 1) % N) + CLAIMS((i + 2) % N) + LIAR)
#define FLOORS(i) (passed[(i + 1) % N] + passed[(i + 2) % N] + LIAR)

#ifdef HOLDER
#define IS_TOLD true
#else
#define IS_TOLD LIAR
#endif

#ifdef PLANT_SKIP_ON_ONE_WORD
#define QUORUM 1
#else
#define QUORUM 3
#endif

#ifdef PLANT_NO_FOLLOWING
#define FOLLOWS(i) false
#else
#define FOLLOWS(i) (PEERS(i) >= 2)
#endif

#ifdef PLANT_TOLD_BEFORE_SAVED
#define MAY_TELL(i) (endorsed[i])
#else
#define MAY_TELL(i) (saved[i])
#endif

active [N] proctype member() {
#ifdef HOLDER
    passed[0] = 1;
#endif
end:
    do
    :: d_step { !endorsed[_pid] && (IS_TOLD || FOLLOWS(_pid)) -> endorsed[_pid] = 1 }
    :: d_step { endorsed[_pid] && !saved[_pid] -> saved[_pid] = 1 }
    :: d_step { MAY_TELL(_pid) && !told[_pid] -> told[_pid] = 1 }
    :: d_step { !passed[_pid] && endorsed[_pid] && 1 + PEERS(_pid) >= QUORUM -> passed[_pid] = 1 }
    :: d_step { !passed[_pid] && FLOORS(_pid) >= 2 -> passed[_pid] = 1 }
    :: d_step { !calm -> endorsed[_pid] = saved[_pid] }
    od
}

active proctype judge() {
    calm = 1;
    timeout -> assert(passed[0] == passed[1] && passed[1] == passed[2])
}
