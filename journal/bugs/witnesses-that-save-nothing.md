# A replica that cannot save a move counts as its witness

Status: fixed

Rank 1. Found by the testing of the fix for [retired folders](retired-folders-start-a-rival.md).

**Promise.** `move` refuses unless three others hear of it, so that three old folders start no ledger beside two empty ones (docs/recovery.md).

**How it shows.** The script (`journal/bugs/scripts/operator7/witnesses_that_save_nothing.py` at 3b2959cd). Three disks fail every sync, and their replicas are moved one at a time. Each move succeeds.
Later the old machines start beside two empty replacements. `status` says "5 of 5", and a saved request gives 404.

**Cause.** `move` (replica/moves.py) counts every replica that answers. `_save_moves` (replica/process.py) only logs an error, and the answer comes from memory.

**Fix.** `move` has each witness write and sync its file of moves before anything is sent, and counts only those that can. It asks again afterwards, and fails unless enough have saved this move.
A save that follows a failed one always writes, since the file may look right in the page cache alone.

**Cost.** With three failing disks, a move needs `--old-folder-is-gone`. If disks fail between the two questions, the move takes effect although the command fails, and it says to delete the old folder.

**Tests.** `test_a_replica_that_can_save_no_move_is_no_witness` and the next one in `tests/ledger/membership/test_moves.py`.
