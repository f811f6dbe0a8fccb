# A replica that cannot save a move counts as its witness

Status: open

Rank 1. Found by the testing of the fix for [retired folders](retired-folders-start-a-rival.md).

**Promise.** `move` refuses unless three others hear of it, so that three old folders start no ledger beside two empty ones (docs/recovery.md).

**How it shows.** [The script](scripts/operator7/witnesses_that_save_nothing.py). Three disks fail every sync, and their replicas are moved one at a time. Each move succeeds.
Later the old machines start beside two empty replacements. `status` says "5 of 5", and a saved request gives 404.

**Cause.** `move` (replica/moves.py) counts every replica that answers. `_save_moves` (replica/process.py) only logs an error, and the answer comes from memory.
