/* The ledger's election, replication, recovery, cold start and attestation rules, for Spin.
 *
 * Five replicas begin in view 1, which has a leader. Each campaign that wins adds one entry to its leader's log, so a
 * log is named by the campaign that wrote its last entry, and `parent` gives the rest. Log 0 is the empty one.
 *
 * A vote, a report, an entry or an acknowledgement is one step of its sender, and stays usable for ever, even after
 * the sender has restarted. That covers loss, delay, duplication and partitions. Timers are left out: anyone may
 * stand at any time, and a leader may stop at any time. A caretaker's hand-over is made of those steps, and
 * FORBID_HAND_OVER shows that the model reaches it. A spoiled disk may come back with any lower view and any log written
 * by then, or empty. After a disk error it may also hold a later view or log, written but not yet spoken of.
 *
 * No rule names a replica, so after each step the replicas are renumbered in order of their state, and states that
 * differ only in their numbering are mostly met once.
 *
 * Checked: no view has two leaders, and the leader of every later view holds every saved entry. A new era may use a view
 * again only if none of its disks holds that view's entry.
 * Each PLANT_ macro breaks one rule.
 */

#ifndef CAMPAIGNS
#define CAMPAIGNS 2     /* counting the one that made the first leader */
#endif
#ifndef RESTARTS
#define RESTARTS 2      /* restarts of one replica */
#endif
#ifndef OUTAGES
#define OUTAGES 0       /* restarts of all five, with up to two disks spoiled, or attestations */
#endif
#ifndef INVITES
#define INVITES 0       /* whether an attestation may name further disks, current or old */
#endif
#ifndef RESUMES
#define RESUMES 0       /* whether a restart may be a disk error, after which the incarnation tries to go on */
#endif

#ifdef PLANT_THREE_BAD_DISKS
#define BAD_DISKS 3
#else
#define BAD_DISKS 2
#endif
#ifdef PLANT_SAVE_AT_TWO
#define ACKS 2
#else
#define ACKS 3
#endif
#ifdef PLANT_RECOVER_FROM_TWO
#define WITNESSES 2
#else
#define WITNESSES 3
#endif
#ifdef PLANT_COLD_START_WITH_THREE
#define COLD_VOTES 3
#else
#define COLD_VOTES 5
#endif
#ifdef PLANT_ATTEST_AN_OLD_DISK
#define TRUSTED(r) true
#else
#define TRUSTED(r) (!HAS(bad, r))
#endif

#ifdef PLANT_INVITED_DISK_VOTES
#define INVITED RECOVERED
#else
#define INVITED DOUBTFUL
#endif

#ifdef PLANT_ATTEST_ANY_THREE
#define LATER(a, b) false
#else
#define LATER(a, b) (ballot[log[a]] > ballot[log[b]])
#endif
#ifdef PLANT_RESUME_IN_AN_OLD_VIEW
#define KEEPS_VIEW(r) true
#else
#define KEEPS_VIEW(r) (view[r] >= promised)
#endif
#ifdef PLANT_RESUME_WITH_A_SHORT_LOG
#define KEEPS_LOG(r) true
#else
#define KEEPS_LOG(r) (synced == 0 || HAS(holds[log[r]], synced))
#endif

#define DOUBTFUL 0
#define CATCHING_UP 1
#define RECOVERED 2

#define BIT(r) (1 << (r))
#define HAS(set, r) (((set) >> (r)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))

/* Replicas */
byte view[5] = 1;
byte log[5];
byte status[5] = RECOVERED;
byte heard[5];          /* who has reported to this incarnation */
byte highest[5];        /* the highest view they reported */
byte bad;               /* spoiled, and not recovered since */

/* Campaigns */
#define UNUSED 0
#define VOTING 1
#define CONFIRMING 2
#define WON 3
#define DEAD 4
byte phase[CAMPAIGNS + 1];
byte ballot[CAMPAIGNS + 1];     /* its view */
byte candidate[CAMPAIGNS + 1];
bool cold[CAMPAIGNS + 1];
byte parent[CAMPAIGNS + 1];
byte holds[CAMPAIGNS + 1];      /* the entries in this log, as a set */
byte counted[CAMPAIGNS + 1];    /* votes, then confirmations, then acknowledgements */
byte loyal[CAMPAIGNS + 1];      /* voters still in the incarnation that voted */
byte fenced;                    /* the campaigns of earlier eras, as a set */

byte campaigns = 1, restarts, outages;
hidden byte i, j, spare;
hidden int rank[5], spare_rank;

#define NEEDED(c) (cold[c] -> COLD_VOTES : 3)
#define SAVED(c) (phase[c] == WON && SIZE(counted[c]) >= ACKS)
#define LEADS(c) (phase[c] == WON && !HAS(fenced, c))
#define OPEN(c) (phase[c] == VOTING || phase[c] == CONFIRMING)
#define FOLLOWS(r, c) (LEADS(c) && status[r] != DOUBTFUL && view[r] <= ballot[c])
#ifdef PLANT_VOTE_FOR_ANY_LOG
#define AS_LATE(c, r) true
#else
#define AS_LATE(c, r) (ballot[parent[c]] >= ballot[log[r]])
#endif
#ifdef PLANT_ELECTOR_VOTES_FOR_AN_EARLIER_LOG
#define SINCE(c, k) true
#else
#define SINCE(c, k) (ballot[parent[c]] >= ballot[k])
#endif
/* Of three campaigns, only the second can be a cold start that another follows. */
#define ELECTOR(c, r) (status[r] == CATCHING_UP && phase[2] == WON && HAS(loyal[2], r) && SINCE(c, 2))

#define OUTRANKS(r, k) (HAS(kept, k) && LATER(r, k))
#define RANKS_LAST(r) (HAS(kept, r) && !(OUTRANKS(r, 0) || OUTRANKS(r, 1) || OUTRANKS(r, 2) || OUTRANKS(r, 3) || OUTRANKS(r, 4)))
#define ON_A_DISK(c) HAS(holds[log[0]] | holds[log[1]] | holds[log[2]] | holds[log[3]] | holds[log[4]], c)

#define SWAP(a, b) spare = a; a = b; b = spare
#define SWAP_MEMBERS(set) set = set ^ ((HAS(set, j) ^ HAS(set, j - 1)) * (BIT(j) | BIT(j - 1)))

/* Any renumbering is sound. How well `rank` tells replicas apart decides only how many states are saved. */
inline renumber() {
    for (j : 0 .. 4) {
        rank[j] = (((view[j] * 4 + log[j]) * 3 + status[j]) * 4 + highest[j]) * 2 + HAS(bad, j);
        for (i : 1 .. CAMPAIGNS) {
            rank[j] = rank[j] * 8 + HAS(counted[i], j) * 4 + HAS(loyal[i], j) * 2 + (OPEN(i) && candidate[i] == j)
        }
        rank[j] = rank[j] * 3 + SIZE(heard[j]) % 3;
        spare = 0;
        for (i : 0 .. 4) { spare = spare + HAS(heard[i], j) }
        rank[j] = rank[j] * 5 + spare
    }
    j = 1;
    do
    :: j == 5 -> break
    :: j < 5 && rank[j - 1] <= rank[j] -> j++
    :: else ->
        spare_rank = rank[j]; rank[j] = rank[j - 1]; rank[j - 1] = spare_rank;
        SWAP(view[j], view[j - 1]); SWAP(log[j], log[j - 1]); SWAP(status[j], status[j - 1]);
        SWAP(heard[j], heard[j - 1]); SWAP(highest[j], highest[j - 1]); SWAP_MEMBERS(bad);
        for (i : 0 .. 4) { SWAP_MEMBERS(heard[i]) }
        for (i : 1 .. CAMPAIGNS) {
            SWAP_MEMBERS(counted[i]); SWAP_MEMBERS(loyal[i]);
            if
            :: OPEN(i) && (candidate[i] == j || candidate[i] == j - 1) -> candidate[i] = 2 * j - 1 - candidate[i]
            :: else
            fi
        }
        j = (j > 1 -> j - 1 : 1)
    od;
    skip
}

inline check_promises() {
    for (i : 1 .. CAMPAIGNS) {
        for (j : 1 .. CAMPAIGNS) {
            assert(!(i != j && phase[i] == WON && LEADS(j) && ballot[i] == ballot[j] && (LEADS(i) || ON_A_DISK(i))));
            assert(!(SAVED(i) && LEADS(j) && (ballot[j] > ballot[i] || !LEADS(i)) && !HAS(holds[j], i)));
#ifdef FORBID_HAND_OVER
            assert(!(i > 1 && SAVED(i) && SAVED(j) && parent[j] == i))
#endif
        }
    }
    skip
}

inline abandon_campaigns(r) {
    for (i : 1 .. CAMPAIGNS) {
        if
        :: OPEN(i) && candidate[i] == r ->
            phase[i] = DEAD; counted[i] = 0; loyal[i] = 0; cold[i] = false; candidate[i] = 0; parent[i] = 0; ballot[i] = 0
        :: else
        fi
    }
    skip
}

inline promise(r, later) {
    if
    :: later > view[r] -> abandon_campaigns(r); view[r] = later
    :: else
    fi
}

inline restart(r) {
    abandon_campaigns(r);
    for (i : 1 .. CAMPAIGNS) { loyal[i] = loyal[i] & ~BIT(r) }
    heard[r] = 0; highest[r] = 0;
#ifdef PLANT_VOTE_BEFORE_RECOVERY
    status[r] = RECOVERED
#else
    status[r] = DOUBTFUL
#endif
}

inline any_log(r) {
    log[r] = 0;
    do :: log[r] < CAMPAIGNS -> log[r]++ :: break od;
    if :: phase[log[r]] != WON || ballot[log[r]] > view[r] -> log[r] = 0 :: else fi
}

inline maybe_spoil(r) {
    if
    :: SIZE(bad | BIT(r)) <= BAD_DISKS ->
        bad = bad | BIT(r);
        do :: view[r] > 1 -> view[r]-- :: break od;
        any_log(r)
    :: skip
    fi
}

/* An incarnation that goes on forgets its campaign. It forgets its vote too, but its confirmation may be on its way. */
inline disk_error(r) {
    promised = view[r]; synced = log[r];
    view[r] = 1;
    do :: view[r] < CAMPAIGNS -> view[r]++ :: break od;
    any_log(r);
    if
    :: KEEPS_VIEW(r) && KEEPS_LOG(r) -> abandon_campaigns(r)
    :: else -> bad = bad | BIT(r); restart(r)
    fi;
    promised = 0; synced = 0
}

inline vote_and_replicate(r, c) {
    if
    :: d_step {     /* vote */
        phase[c] == VOTING && view[r] < ballot[c] && (cold[c] || status[r] == RECOVERED || ELECTOR(c, r)) && AS_LATE(c, r) ->
        promise(r, ballot[c]);
        counted[c] = counted[c] | BIT(r); loyal[c] = loyal[c] | BIT(r);
        if
        :: SIZE(counted[c]) == NEEDED(c) ->
#ifndef PLANT_NO_CONFIRMATION
            counted[c] = BIT(candidate[c]);
#endif
            phase[c] = CONFIRMING
        :: else
        fi
    }
    :: d_step {     /* confirm */
        phase[c] == CONFIRMING && HAS(loyal[c] & ~counted[c], r) && view[r] == ballot[c] ->
        counted[c] = counted[c] | BIT(r)
    }
    :: d_step {     /* lead */
        phase[c] == CONFIRMING && candidate[c] == r && SIZE(counted[c]) == NEEDED(c) ->
        phase[c] = WON; counted[c] = 0; holds[c] = holds[parent[c]] | BIT(c);
        loyal[c] = (cold[c] -> loyal[c] : 0); cold[c] = false; candidate[c] = 0;
        check_promises()
    }
    :: d_step {     /* hear from anyone that its vote won a cold start */
        phase[c] == WON && HAS(loyal[c], r) && status[r] == DOUBTFUL && view[r] == ballot[c] ->
        status[r] = CATCHING_UP; heard[r] = 0; highest[r] = 0
    }
    :: d_step {     /* sync the leader's next entry, dropping any that conflict, and acknowledge its last */
        FOLLOWS(r, c) && !(log[r] == c && status[r] == RECOVERED && HAS(counted[c], r)) ->
        promise(r, ballot[c]);
        i = c;
        do :: parent[i] != 0 && !HAS(holds[log[r]], parent[i]) -> i = parent[i] :: else -> break od;
        log[r] = i;
        if
        :: log[r] == c ->
            status[r] = RECOVERED; bad = bad & ~BIT(r); counted[c] = counted[c] | BIT(r);
            check_promises()
        :: else
        fi
    }
    fi
}

inline hear_report(r, other) {
    d_step {
        status[r] == DOUBTFUL && status[other] == RECOVERED && !HAS(heard[r], other) ->
        heard[r] = heard[r] | BIT(other);
        highest[r] = (view[other] > highest[r] -> view[other] : highest[r]);
        if
        :: SIZE(heard[r]) == WITNESSES ->
            promise(r, highest[r]); status[r] = CATCHING_UP; heard[r] = 0; highest[r] = 0
        :: else
        fi
    }
}

active [5] proctype Replica() {
    byte promised, synced;
end:
    do
    :: atomic {
        if
        :: vote_and_replicate(_pid, 1)
        :: vote_and_replicate(_pid, 2)
#if CAMPAIGNS > 2
        :: vote_and_replicate(_pid, 3)
#endif
        :: hear_report(_pid, (_pid + 1) % 5)
        :: hear_report(_pid, (_pid + 2) % 5)
        :: hear_report(_pid, (_pid + 3) % 5)
        :: hear_report(_pid, (_pid + 4) % 5)
        :: /* stand */
            campaigns < CAMPAIGNS && view[_pid] < CAMPAIGNS && phase[1] == WON ->
            campaigns++;
            ballot[campaigns] = view[_pid] + 1;
            do :: ballot[campaigns] < CAMPAIGNS -> ballot[campaigns]++ :: break od;
            promise(_pid, ballot[campaigns]);
            if :: status[_pid] == RECOVERED :: cold[campaigns] = true fi;
            phase[campaigns] = VOTING; candidate[campaigns] = _pid; parent[campaigns] = log[_pid];
            counted[campaigns] = BIT(_pid); loyal[campaigns] = BIT(_pid)
        :: /* restart */
            restarts < RESTARTS -> restarts++; restart(_pid); maybe_spoil(_pid)
        :: RESUMES && restarts < RESTARTS && status[_pid] != DOUBTFUL && SIZE(bad | BIT(_pid)) <= BAD_DISKS ->
            restarts++; disk_error(_pid)
        fi;
        d_step { renumber() }
    }
    od
}

active proctype World() {
    byte r, kept, named;
    d_step { phase[1] = WON; ballot[1] = 1; holds[1] = BIT(1) }
end:
    do
    :: atomic {
        if
        :: /* all five restart */
            outages < OUTAGES -> outages++;
            for (r : 0 .. 4) { restart(r); maybe_spoil(r) }
            r = 0
        :: /* an operator names three current disks, and perhaps others; those not named are fenced and come back empty */
            outages < OUTAGES -> outages++;
            for (r : 0 .. 4) { maybe_spoil(r) }
#if INVITES
            kept = 31;
            for (r : 0 .. 4) { if :: SIZE(kept & ~BIT(r) & ~bad) >= 3 -> kept = kept & ~BIT(r) :: skip fi }
#else
            for (r : 0 .. 4) {
                if
                :: TRUSTED(r) && SIZE(kept) < 3 -> kept = kept | BIT(r)
                :: skip
                fi
            }
            for (r : 0 .. 4) { kept = kept | (TRUSTED(r) && SIZE(kept) < 3 -> BIT(r) : 0) }
#endif
            named = kept;
            do      /* the three latest logs are attested, and the others invited */
            :: SIZE(kept) <= 3 -> break
            :: SIZE(kept) > 3 && RANKS_LAST(0) -> kept = kept & ~BIT(0)
            :: SIZE(kept) > 3 && RANKS_LAST(1) -> kept = kept & ~BIT(1)
            :: SIZE(kept) > 3 && RANKS_LAST(2) -> kept = kept & ~BIT(2)
            :: SIZE(kept) > 3 && RANKS_LAST(3) -> kept = kept & ~BIT(3)
            :: SIZE(kept) > 3 && RANKS_LAST(4) -> kept = kept & ~BIT(4)
            od;
            skip;
            /* Three current disks are safe even without this fence, so the runs without invitations leave it out. */
            d_step {
                for (r : 1 .. CAMPAIGNS) { fenced = fenced | (INVITES && phase[r] == WON -> BIT(r) : 0) }
                for (r : 0 .. 4) {
                    restart(r);
                    if
                    :: HAS(kept, r) -> status[r] = RECOVERED
                    :: HAS(named & ~kept, r) -> status[r] = INVITED
                    :: else -> view[r] = 1; log[r] = 0
                    fi
                }
                bad = 31 & ~kept; kept = 0; named = 0; r = 0
            }
        fi;
        d_step { renumber() }
    }
    od
}
