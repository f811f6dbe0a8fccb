# Three folders that a new list left behind start a rival ledger beside an old disk

Status: fixed

Rank 1. Found by the testing of the fix for [changed lists](three-move-on-the-new-list.md).

**How it showed.** Replica 1, and later 2 and 3, go to new machines by a change of the list. Then 4 is put back from an early image, 5 is empty, and both start with the first list, as do the three old machines.
The five start a ledger, and a saved request gives 404. They start none if 4 is empty too, or if the three went by `ledger move`.

**Promise.** A saved record is safe while lost, empty, corrupt and old disks total at most two.

**Cause.** Old folders 2 and 3 know that 1 was left, but `disks_in_place` only takes 1 out of the count. They and the image still make three. The argument in `ledger/places.py` assumes that the other two disks are empty.

**Script.** `journal/bugs/scripts/places/left_folders_and_an_old_disk.py` at 3b2959cd.

**Fix.** A disk also keeps the addresses that each replica has left. If any disk finds a replica back at one of them with no move, there is no cold start, whatever the others hold.

**What failed.** At first a mistyped list made a running replica take the right address for one that was left, which barred the next cold start. It now does so only once the new address has answered.

**Cost.** To go back to an earlier address during a stop needs `ledger move`, even if the list alone had changed it.

**Tests.** `test_an_old_disk_neither_helps_left_folders_to_start_nor_holds_up_the_ledger` in `tests/ledger/membership/test_new_lists.py`, and the one after it. `simulate_new_lists` now has old images too, and 1,000 seeds pass.
