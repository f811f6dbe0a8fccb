# A replaced process could count again after a cold start

Status: fixed

Rank 1. Found by an independent [review of moves](../testing/operations-review.md). Release 0.5.0 has the same rules.

**How it showed.** In the simulator, a machine was paused and replaced. The others then restarted, and held a cold start with one of the two processes. The other process woke up
where the replica's name led, and elected a leader with two replicas that were behind. Saved entries were rewritten in 7 of 10 runs.
On real processes, a `ledger move` back to such a process lost all of 100 acknowledged writes.

**Cause.** [Claims](two-processes-one-number.md) live in memory, so the cold start forgot the absent process's. If that claim was the higher, it displaced the process that had voted, and counted
at once as recovered. It is the higher if the absent process is the later of the two, or if its clock was ahead. So a clock decided what was true.

**Options.**

| Option | Verdict |
|---|---|
| Save the claims in `meta` | Four syncs at each start of any replica, and a full disk would keep others from recovering |
| Put the view in each claim | The two processes can have the same view until the cold start has ended |
| A cold start ends every recovered life that did not vote in it | Chosen. All five numbers vote, so such a life has been replaced. It costs one number in each message |

**Fix.** Each message names the latest cold start known. One that names an earlier one counts for nothing. A life that hears of a later one ends, unless it voted in it or has yet to recover.
Two voters that have not heard who won count toward a quorum only if they had recovered before, and then they still know the claims.

**Cost.** A voter that restarts and recovers while its cold start is being won is ended without need, and rejoins after 10 s. All of 6,000 new seeds of the simulator passed, and in the 4,000 without twins, 28 lives were ended for any such reason.
The Promela model has no claims, and does not cover this rule.

**That fix was incomplete.** A second reading found five more orders of events, each with at most two bad disks. Scripted in the simulator, they rewrote saved entries in 23 of 25 runs.

| Order of events | Rule that now prevents it |
|---|---|
| A restarted replica hears the replaced process first, learns of the cold start from two others, and recovers from those three | All three must name the latest cold start |
| Two replaced processes make a quorum with a recovered voter that knew neither claim and never heard who won | A voter that confirms its vote in a cold start is recovering again |
| The process had voted in a cold start that failed, and the next one has the same view | The same rule. It needs no list of votes, so that is gone |
| The process recovered in a cold start without having claimed, and claims above its replacement on waking | A life votes only once it has claimed |
| The process was still recovering, takes its number back, and then recovers by a message from before its pause | A life that must claim again becomes a new life |

The first three let a standing outlast a cold start, and the last two let it outlast a claim. No standing now outlasts either.

The price is that one or two recovered voters have no vote until the winner tells them that it has saved its first entry. If it dies before they hear that, all five may be needed again.
At first they had to catch up as well. With voters that were behind, losing two machines just after the first write then stopped the ledger in 8 of 80 simulated runs. That now happens in none of those, as under the old rules
([test_cold_voters.py](../../tests/ledger/replication/test_cold_voters.py)).
So that three recovered replicas never pay this, a candidate drops its cold start if the votes show three.
Since 0.7.0, [any replica can tell a voter who won](electors-wait-for-the-winner.md).

The simulator's twins had found none of the six, since they wake after 15 ticks and no clock is ahead. `testbed/ledger/twins.py` adds long pauses, any clock and two replicas with twins.
It is a weak search: it found the first loss in 1 of 75 seeds. So the scripts and the argument in `ledger/claims.py` are the main evidence, and no model covers these rules.

**Tests.** [test_replaced.py](../../tests/ledger/replication/test_replaced.py), and `test_nor_can_a_process_that_slept_through_a_cold_start_and_is_moved_back_to` in [test_coming_back.py](../../tests/ledger/membership/test_coming_back.py).
