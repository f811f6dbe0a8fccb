# A move keeps a ledger with five new addresses from starting

Status: fixed

Found by the testing of the fix for [changed lists](three-move-on-the-new-list.md). The ledger starts at 35dcdcca, before that fix.

**How it showed.** All five replicas get new addresses. One cannot run at its own, so it is moved while the ledger waits. `ledger move` succeeds, the ledger does not start, and `status` says that the other four have changed address with no move.
Moving replicas 1 and 2 to their present addresses, with `--old-folder-is-gone`, starts it.

**Promise.** "Five new addresses make a copy of the whole ledger, which starts", and `move` "also brings in replacements while the ledger waits for them".

**Cause.** `is_copy` in `Places.use` needs all five in `_changed`. The move takes one out, and so relists the other four.

**Script.** `journal/bugs/scripts/places/move_blocks_renumbered_ledger.py` at 3b2959cd.

**Fix.** Five addresses that all differ from the saved ones make a copy, whether or not a move led to some. A disk now saves a moved address too, or two moves and three later copies would pass for five new addresses.

**Tests.** `test_so_it_does_if_one_is_moved_before_that_start` and the next in `tests/ledger/membership/test_new_lists.py`.
