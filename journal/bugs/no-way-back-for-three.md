# Three replicas cannot go back to their earlier addresses

Status: fixed

Rank 2. Found by the testing of the fix for [retired folders](retired-folders-start-a-rival.md), which caused it.

**Promise.** If three addresses are gone, every role is restarted with the new list. To go back to an earlier address, use `move` (docs/recovery.md).

**How it shows.** The script (`journal/bugs/scripts/operator7/no_way_back_for_three.py` at 3b2959cd). Three replicas have moved, their new site closes, and their folders return to the first machines. All five run on current disks,
with one list, and the ledger stays down. With 0.6.0, three moves start it.

**Cause.** `require_witnesses` refuses each move, and the saved moves override the list that it advises instead (`Move.leads`).

**Fix.** `move --old-folder-is-gone` takes the operator's word in place of witnesses, and the refusal advises that. The script gives this option with its last moves.

**What was ruled out.** Allowing the move unasked once all five run on one list brings the rival back, since the three folders at the closed site know of no later move.
Deleting the files of moves would let any returning folder teach the old moves again.

**Test.** `test_three_go_back_at_once_on_the_operators_word_that_no_folder_is_left` in `tests/ledger/membership/test_moves.py`.
