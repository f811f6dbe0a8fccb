# Paused workers make a group `none-found` and not `unfinished`

Status: fixed

Rank 3. Found by the testing of the fixes for a fleet's outcomes. It is new: commit 2488c30d said `unfinished` in four runs of five, and found plans in the other.

**How it showed.** A group of seven on a network has a budget of 47. With three workers, `fleet --time 6` found plans in five runs of five. With two of them paused, it said `none-found` in four runs of five, and the reason named only the budget.

**Promise.** A group is `none-found` only if its search had a core for each kind of origin, or all the workers. A pause may cost time, but no answer.

**Cause.** `solve._lack` takes the size of the cluster from `status().workers` after the search. That leaves out `silent_workers`, and by reading also workers that died or are restarting.

**Script.** `journal/bugs/scripts/fleet3/paused_workers_give_none_found.py` at 3b2959cd.

**Fix.** The change that counted workers is undone, since nothing tells a small cluster from one whose workers have died.

**Test.** `tests/fleet/answers/test_lone_group.py`.
