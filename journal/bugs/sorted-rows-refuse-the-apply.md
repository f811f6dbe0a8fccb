# Sorting the controllers voids a proposal

Status: fixed

Rank 3. Found by the testing of studies, on the real programs at ad3b774f.

**How it showed.** After a sort of the rows, `apply` said that the file of links was edited.

**Cause.** The two networks were compared with their nodes in the order of the rows.

**Fix.** They are compared in one order.

**Test.** `test_sorting_the_controllers_voids_no_proposal` in tests/fleet/rollout/test_guards.py.
