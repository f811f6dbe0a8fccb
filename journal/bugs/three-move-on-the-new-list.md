# Three replicas move at once if the other two have the new list

Status: open

Rank 1. Found by the testing of the fixes for moves.

**How it showed.** Three folders are copied to new machines during one stop, and all five replicas start with the new list. Each `ledger move` succeeds without a warning.
Later the three old machines start beside two empty replacements, and a saved request gives 404.

**Promise.** `move` refuses unless three others answer at their present addresses, and "no three such folders can then start a ledger".

**Cause.** `is_in_place` in `replica/moves.py` trusts the others' lists, so the new processes witness each other's moves. No folder records the address at which it last ran.

**Script.** `scripts/operator7/three_move_on_the_new_list.py`.
