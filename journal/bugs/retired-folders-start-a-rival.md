# Three retired folders and two empty replacements displaced the ledger

Status: fixed while a moved replica is in reach, open otherwise

Rank 1. Found by trying a lead from the testing of the ledger under restores and moves on real processes.

**How it showed.** Three replicas were moved while stopped. Later their old folders were started again, and the other two disks were replaced. Those five held a cold start, and in 2 of 3 runs the three current disks were then set aside for differing from the leader's log.

**Cause.** A blank disk dropped the moves that it was offered before it knew its ledger, and was offered them again only after 20 s. Nor did it wait for them.

**Fix.** It takes those moves as soon as it knows its ledger. Replicas offer them within 0.75 s, and a blank disk joins no cold start in its first 1.5 s.

**What remains.** If no moved replica reaches the two in time, nothing tells the five from a ledger that has lost two disks, which must start. And the retired processes can still end the moved ones' votes for 10 s.
To protect the moved disks afterwards, a move would have to fence the folder that it leaves, as an attestation does.

**Cost.** A cold start with an empty disk takes up to 1.5 s longer.

**Tests.** `test_two_empty_replacements_hear_of_moves_before_they_join_three_retired_folders` in `tests/ledger/test_moves.py`. The test after it is expected to fail.
