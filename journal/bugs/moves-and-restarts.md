# A restart could undo a move

Status: fixed

Rank 3. Found by the testing of the operator's tools, and as a lead of the testing of the ledger under restores and moves.

**How it showed.** A moved replica that was started with the old list never rejoined. A replica whose disk failed as it heard of a move never saved it.

**Cause.** It listened only at its listed address, and tried to save the moves only when they changed.

**Fix.** It listens at the listed address and at the one in its saved moves, at whichever it can. A save that failed is tried again each second.

**Tests.** `test_a_moved_replica_that_is_started_with_the_old_list_rejoins` and `test_moves_that_could_not_be_saved_are_saved_once_the_disk_works` in `tests/ledger/membership/test_moves.py`.
