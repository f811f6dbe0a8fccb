# One old disk blocks a cold start after a change of the list

Status: fixed

Found by the testing of the fix for [changed lists](three-move-on-the-new-list.md). The ledger starts at 35dcdcca, before that fix.

**How it showed.** Replicas 1 and 2, and later 3, get new addresses with no move, and the ledger runs after each change. Then disk 5 is put back from a copy that is older than both.
With four current disks in place and the last list in use, the cold start waits. `status` blames 1, 2 and 3, and says to use the last list. Two changed addresses, one old disk and one empty disk do the same.
Moving replicas 1 and 2 to their present addresses, with `--old-folder-is-gone`, starts it.

**Promise.** Within two bad disks all five catch up with no operator.

**Cause.** `disks_in_place` takes the union of all five disks' `relisted`. So the old disk's addresses overrule those of four disks that have run since.

**Script.** `journal/bugs/scripts/places/old_disk_blocks_cold_start.py` at 3b2959cd, also with `--two`.

**Fix.** Only disks whose logs end in the latest view say who is relisted.

**Test.** `test_an_old_disk_neither_helps_left_folders_to_start_nor_holds_up_the_ledger` in `tests/ledger/membership/test_new_lists.py`.
