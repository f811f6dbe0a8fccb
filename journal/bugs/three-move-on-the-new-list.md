# Three replicas move at once if the other two have the new list

Status: fixed

Rank 1. Found by the testing of the fixes for moves.

**How it showed.** Three folders are copied to new machines during one stop, and all five replicas start with the new list. Each `ledger move` succeeds without a warning.
Later the three old machines start beside two empty replacements, and a saved request gives 404. The same followed if the three were copied one at a time, with no `move` at all.

**Promise.** `move` refuses unless three others answer at their present addresses, and "no three such folders can then start a ledger".

**Cause.** No folder recorded the addresses with which it last ran. So the ledger started on the copies, and they witnessed each other's moves.

**Script.** `journal/bugs/scripts/operator7/three_move_on_the_new_list.py` at 3b2959cd.

**Fix.** `meta` holds the five addresses (`ledger/places.py`). A replica whose address has changed with no move witnesses no move, and does not count as a disk with data in a cold start. So three copies start nothing.
One or two do, but each voter first saves the change, and so does each recovered replica. Of any three folders that are left in that way, one then knows that another was left.

**What failed.** The first version lost entries in 41 of 300 seeds. The third old machine had the second list, and so could not reach the first. But the empty replicas, on the first list, passed its messages on as if a link were broken.
A replica now passes nothing on to another address than the sender meant.

**`--old-folder-is-gone` is still needed, and is only the operator's word.** Three copies have the same bytes and get the same messages whether their originals were deleted or are switched off. They must be able to start in the first case, and must not in the second.
What has changed is that a new list no longer gets round the option.

**What it leaves out.** A list of five new addresses is taken for a copy of the whole ledger, and starts, as a trial of a copy or a renumbering must. No list leads to both.
A folder of 0.6.0 or earlier names no addresses, so copies that are made during the upgrade itself look like folders that stayed. Five folders under `up` take whichever ports are free, and save none.

**Cost.** After a change of the list with no move, a cold start waits for `ledger move` if changed addresses and empty disks total three or more. `status` says so. `meta` and three messages have one more field, and the format stays 7.

**Tests.** `tests/ledger/membership/test_new_lists.py`, and `simulate_new_lists` in `testbed/ledger/operations.py` with a planted error for each of the three rules. 2,000 seeds pass.
The expected failure had the ledger run on the three new addresses and then asked for a refusal, by which time the rival exists. The first of the new tests asks for the same refusal, and that the ledger does not run.
