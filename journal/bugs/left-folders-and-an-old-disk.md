# Three folders that a new list left behind start a rival ledger beside an old disk

Status: open

Rank 1. Found by the testing of the fix for [changed lists](three-move-on-the-new-list.md).

**How it showed.** Replica 1, and later 2 and 3, go to new machines by a change of the list. Then 4 is put back from an early image, 5 is empty, and both start with the first list, as do the three old machines.
The five start a ledger, and a saved request gives 404. They start none if 4 is empty too, or if the three went by `ledger move`.

**Promise.** A saved record is safe while lost, empty, corrupt and old disks total at most two.

**Cause.** Old folders 2 and 3 know that 1 was left, but `disks_in_place` only takes 1 out of the count. They and the image still make three. The argument in `ledger/places.py` assumes that the other two disks are empty.

**Script.** `scripts/places/left_folders_and_an_old_disk.py`.
