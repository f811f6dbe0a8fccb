# Two applies replace more keys than the group may lose

Status: fixed

Rank 2. Found by the testing of changes and upgrades, on real processes at ad3b774f.

**How it showed.** d's key was replaced, and before the copy-out e's. Both exited at the reload, and the group stopped. The apply also told d to reload, and hid a restart for changed node options in the same way.

**Cause.** The check took the gone keys from the last certificate alone, and the devices' steps started from the last epoch that had been reported.

**Fix.** The check takes all keys that are gone since each epoch that may be running. The epoch's record notes which files each controller was heard to have, and the steps start from those. See [the guard on changes](../live/guard-on-changes.md).

**Test.** `test_two_applies_write_off_no_more_keys_than_one_may` and `test_a_second_apply_repeats_the_steps_that_the_controllers_have_not_taken` in tests/fleet/rollout/test_guards.py.
