# One replica that still has the last list bars a cold start

Status: fixed

Rank 2. Found by the testing of the fix for [refilled disks](refilled-disks-forget-left-addresses.md), which brought it in. 2488c30d is not affected.

**How it showed.** Replica 1 goes to a new address by a change of the list, during a stop or by restarts in turn. Replica 3's list is not brought up to date. After restarts in turn all five are current, and `status` warns of nothing.
At the next cold start five current disks start nothing: "The list has an earlier address for replica 1 ... Start the ledger with its last list and folders". It does not name replica 3, and the operator's list is right.
If the change was made during that stop, the last list with which the ledger ran is barred too, with the same advice.

**Promise.** "Three or more replicas restarted: Start all five", and "the ledger starts only if three disks with data have kept their addresses, and no replica is back at an earlier one", in [recovery](../../docs/recovery.md). Four have kept theirs, and none is back.

**Cause.** Voter 3 does not reach 1, so `Places._next` takes the candidate's address for it and saves its own list's as left. Its vote then has 1 as `returned`, and nobody overrules that, since the others have not left the address that 3 now holds.
The candidate and the voters have by then saved the old address as left, though the ledger never ran without it.

**Script.** `journal/bugs/scripts/places3/slips_tour.py one_keeps_the_last_list` at 3b2959cd and `one_is_left_out_of_the_restarts`.

**Fix.** A disk's word that a replica has returned is not heeded if that replica's own disk is from the address which the first one holds, since it is then no left folder.

**What remains.** A start still waits for the right list if the replica that went has the latest log or an empty disk, if the one with the old list has the latest log, or if two other disks are bad.

**Test.** `test_one_list_that_is_not_brought_up_to_date_holds_up_no_start` in `tests/ledger/membership/test_left_addresses.py`.
