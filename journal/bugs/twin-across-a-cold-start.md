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

**Tests.** `test_a_process_that_missed_a_cold_start_counts_for_nothing` and `test_nor_can_a_process_that_slept_through_a_cold_start_and_is_moved_back_to` in [test_coming_back.py](../../tests/ledger/test_coming_back.py).
