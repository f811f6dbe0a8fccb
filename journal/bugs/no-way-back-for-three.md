# Three replicas cannot go back to their earlier addresses

Status: open

Rank 2. Found by the testing of the fix for [retired folders](retired-folders-start-a-rival.md), which caused it.

**Promise.** If three addresses are gone, every role is restarted with the new list. To go back to an earlier address, use `move` (docs/recovery.md).

**How it shows.** [The script](scripts/operator7/no_way_back_for_three.py). Three replicas have moved, their new site closes, and their folders return to the first machines. All five run on current disks,
with one list, and the ledger stays down. With 0.6.0, three moves start it.

**Cause.** `require_witnesses` refuses each move, and the saved moves override the list that it advises instead (`Move.leads`).
