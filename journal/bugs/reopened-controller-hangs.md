# A controller that is entered again after a failure hangs

Status: fixed

Rank 2. Found by the testing of controllers under faults.

**How it showed.** An embedded member stopped on a full disk. Once there was room, the program entered the same `Controller` again, which works after a clean close. It stayed `recovering`, and `broadcast` had not returned after 30 s
(`journal/bugs/scripts/nodes/reopened_controller_hangs.py` at 3b2959cd). A new object works.

**Promise.** The calls raise `ControllerStopped` if the disk fails. The manual does not say whether an object may be entered twice.

**Cause.** `Driver.__aenter__` neither clears nor raises `_failure`, so `_on_synced` never tells the machine of a sync.

**Fix.** Entering a controller clears the state of its last run.

**Test.** `test_a_controller_that_has_failed_works_when_it_is_entered_again` in `tests/controller/runtime/test_confirming.py`.
