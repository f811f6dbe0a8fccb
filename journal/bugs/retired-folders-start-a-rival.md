# Three retired folders and two empty replacements displaced the ledger

Status: fixed

Rank 1. Found by trying a lead from the testing of the ledger under restores and moves on real processes.

**How it showed.** Three replicas were moved while stopped. Later their old folders were started again, and the other two disks were replaced. Those five held a cold start, and in 2 of 3 runs the three current disks were then set aside for differing from the leader's log.

**Cause.** None of the three folders knew of a move. And where one did, its word raced the cold start on another connection.

**Fix.** `ledger move` refuses unless three other replicas will hear of it at their present addresses. Of any three folders that were left behind, one of the later two has then heard of the first one's move.
A candidate names the moves that it knows, and in a cold start nobody votes for one that has missed a move. So by its second round it no longer sends to the first folder, whose vote it needs.

**What failed.** The first fix had a blank disk join no cold start for 1.5 s, which only narrowed the race. Refusing only the third move fails on paper, since one move lets the ledger go on if the new machines have the whole new list.
Once three folders know of no move, nothing can help: with two empty ones they have the bytes of a ledger that has lost two disks, which must start. So folders that were copied elsewhere without `ledger move` must still be deleted.

**Cost.** Once a ledger has started, at most two replicas move at a time. If three addresses are gone, the operator must [vouch that their folders are too](no-way-back-for-three.md). Beside two empty disks, old machines can still end a moved replica's vote for 10 s.

**Tests.** `test_three_replicas_are_not_moved_at_once` and `test_the_old_folders_of_three_moved_replicas_start_no_ledger_with_two_empty_ones` in `tests/ledger/membership/test_moves.py`.
Without the first rule, 72 of 300 seeds of `simulate_rivals` in `testbed/ledger/operations.py` fail, and without the second, 3.
