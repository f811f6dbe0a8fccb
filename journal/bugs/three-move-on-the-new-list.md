# Three replicas move at once if the other two have the new list

Status: open

Rank 1. Found by the testing of the fixes for moves.

**How it showed.** Three folders are copied to new machines during one stop, and all five replicas start with the new list. Each `ledger move` succeeds without a warning.
Later the three old machines start beside two empty replacements, and a saved request gives 404.

**Promise.** `move` refuses unless three others answer at their present addresses, and "no three such folders can then start a ledger".

**Cause.** `is_in_place` in `replica/moves.py` trusts the others' lists, so the new processes witness each other's moves. No folder records the address at which it last ran.

**Script.** `scripts/operator7/three_move_on_the_new_list.py`.

**Why it stays.** The ledger runs on the copies before `move` is called, so a refusal could only warn: the three old folders already look like a ledger that has lost two disks.
A fix must keep a folder from voting at a new address until it is moved, which would also end the documented restart on a new list. That has not been tried. `move` now always says to delete the old folder.

**Test.** `test_three_are_not_moved_at_once_after_all_five_were_started_with_the_new_list` in `tests/ledger/test_moves.py` is expected to fail.
