/* The controller's rules for lives and epochs, around one slot of Bracha's protocol.
 *
 * Three correct members run it, and the fourth is the origin and a liar. Until the run turns calm, the liar
 * may add its word to any count and carry a value into the next epoch, and members restart, lose their
 * disks and seal the epoch. After that the liar is silent, a vote counts only while its sender still has the
 * instance and so repeats it, and once one member has sealed, all do. The next epoch's protocol is taken to
 * work: a parcel reaches every member that has sealed.
 *
 * Checked: no two members take different values unless the liar has carried one, and when nothing is left to
 * do, all have delivered the same values.
 * With EPOCHS no disk is lost, and without it no epoch is sealed, which keeps each run to a few seconds.
 * Each PLANT_ macro takes one rule out, and must lead to a violation.
 *
 * It leaves out pruning, and so parcels that are marked as doubled; epochs without signers; void keys;
 * changes of members; and values that wait for another stream. Only the simulator covers those. gaps.pml has
 * the skip on one member's word.
 *
 * A lost disk beside a liar is one fault too many in general. The model allows it for as long as the member
 * has taken nothing and every peer still has the instance, which is what receipts are for.
 */

#define N 3
#define ECHO 0
#define READY 1

byte lock[2 * N];   /* by member and type: the value voted for, 1 or 2 */
byte ever[2 * N];   /* the same as a set: votes that may still arrive */
bit counted[2 * N]; /* a peer has acted on the vote, and holds its receipt */
byte taken[N];
byte delivered[N];  /* a set of values */
byte parcels;       /* the same, of those that have been carried */
bit proven[N], closed[N], sealed[N], handed_over[N];
bit calm, liar_carried;

#define AT(i, type) (2 * (i) + (type))
#define LIAR (!calm)
#define HAS(j, type, v) ((calm -> (lock[AT(j, type)] == v && !closed[j]) : (ever[AT(j, type)] & v) != 0))
#define VOTES(type, v) (HAS(0, type, v) + HAS(1, type, v) + HAS(2, type, v) + LIAR)
#define HOLDERS(v) ((taken[0] == v) + (taken[1] == v) + (taken[2] == v) + LIAR)
#define STABLE(i) (taken[i] && (taken[0] > 0) + (taken[1] > 0) + (taken[2] > 0) + LIAR >= 3) /* reports hold only counts */
#define MAY(i, v) (!closed[i] && (taken[i] == 0 || taken[i] == v))

#ifdef PLANT_ONE_WITNESS
#define WITNESSES 1
#else
#define WITNESSES 2
#endif

#ifdef PLANT_CLOSE_ON_DELIVERY
#define MAY_CLOSE(i) (delivered[i])
#else
#define MAY_CLOSE(i) (delivered[i] && STABLE(i))
#endif

#ifdef PLANT_NO_CARRY_WHEN_SEALED
#define MAY_CARRY(i) false
#else
#define MAY_CARRY(i) (sealed[i] && taken[i] && !handed_over[i] && !(parcels & taken[i]))
#endif

inline count(type, v) {
#ifdef EPOCHS
    skip
#else
    counted[AT(0, type)] = counted[AT(0, type)] || HAS(0, type, v);
    counted[AT(1, type)] = counted[AT(1, type)] || HAS(1, type, v);
    counted[AT(2, type)] = counted[AT(2, type)] || HAS(2, type, v)
#endif
}

inline vote(i, type, v) {
    lock[AT(i, type)] = v;
    ever[AT(i, type)] = ever[AT(i, type)] | v
}

inline take(i, v) {
    taken[i] = v;
    assert(liar_carried || (taken[0] | taken[1] | taken[2]) == v)
}

/* Its votes may still arrive, but it casts and repeats none. */
inline seal(i) {
    sealed[i] = 1;
    lock[AT(i, ECHO)] = 0;
    lock[AT(i, READY)] = 0;
    closed[i] = 1
}

/* A parcel fills the slot. A member that has another value there delivers both, and carries its own. */
inline land(i, v) {
    taken[i] = (taken[i] -> taken[i] : v);
    delivered[i] = delivered[i] | taken[i] | v;
#ifndef PLANT_NO_ANSWER_WHEN_SEALED
    parcels = parcels | taken[i]
#endif
}

/* A vote that no peer has acted on goes with the old connections. */
inline forget(i, type, recalled) {
    if
    :: counted[AT(i, type)] && recalled -> skip
    :: counted[AT(i, type)] && !recalled -> lock[AT(i, type)] = 0
    :: else -> lock[AT(i, type)] = 0; ever[AT(i, type)] = 0
    fi
}

#ifdef PLANT_NO_RECALL
#define RECALLED false
#else
#define RECALLED true
#endif

#define STEPS(i, v) \
    :: d_step { LIAR && MAY(i, v) && !lock[AT(i, ECHO)] -> vote(i, ECHO, v) } \
    :: d_step { MAY(i, v) && !lock[AT(i, READY)] && VOTES(ECHO, v) >= 3 -> count(ECHO, v); vote(i, READY, v) } \
    :: d_step { MAY(i, v) && !lock[AT(i, READY)] && VOTES(READY, v) >= 2 -> count(READY, v); vote(i, READY, v) } \
    :: d_step { MAY(i, v) && !proven[i] && VOTES(READY, v) >= 3 -> count(READY, v); take(i, v); proven[i] = 1 } \
    :: d_step { !taken[i] && HOLDERS(v) >= WITNESSES -> take(i, v) } \
    :: d_step { sealed[i] && (parcels & v) && !(delivered[i] & v) -> land(i, v) }

active [N] proctype member() {
end:
    do
    STEPS(_pid, 1)
    STEPS(_pid, 2)
    :: d_step { taken[_pid] && !delivered[_pid] && (proven[_pid] || STABLE(_pid)) -> delivered[_pid] = taken[_pid] }
    :: d_step { !closed[_pid] && MAY_CLOSE(_pid) -> closed[_pid] = 1 }
#ifdef EPOCHS
    :: d_step { !sealed[_pid] && (!calm || sealed[0] || sealed[1] || sealed[2]) -> seal(_pid) }
    :: d_step { sealed[_pid] && !handed_over[_pid] && (!taken[_pid] || STABLE(_pid)) -> handed_over[_pid] = 1 }
    :: d_step { MAY_CARRY(_pid) -> parcels = parcels | taken[_pid] }
    :: d_step { LIAR && sealed[_pid] && !(parcels & 2) -> parcels = parcels | 2; liar_carried = 1 }
#else
    /* A restart on an empty disk. */
    :: d_step {
        !calm && !taken[_pid] && !closed[0] && !closed[1] && !closed[2] ->
        forget(_pid, ECHO, RECALLED); forget(_pid, READY, RECALLED)
    }
#endif
    /* A restart on its own disk. */
    :: d_step {
        !calm -> proven[_pid] = 0;
#ifdef PLANT_UNSAVED_VOTES
        lock[AT(_pid, ECHO)] = 0; lock[AT(_pid, READY)] = 0
#endif
    }
    od
}

active proctype judge() {
    calm = 1;
    timeout -> assert(delivered[0] == delivered[1] && delivered[1] == delivered[2])
}
