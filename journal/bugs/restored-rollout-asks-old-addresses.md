# A restored rollout asked only a group's old addresses

Status: fixed

Rank 2. Found by the testing of guards.

**How it showed.** It signed a second epoch 2 while all four controllers ran at the inventory's addresses.

**Cause.** Only the folder's addresses were asked.

**Fix.** If too few answer there, the inventory's are asked.

**Tests.** `test_controllers_are_also_asked_where_the_inventory_has_them` in `tests/fleet/rollout/test_restored.py`.
