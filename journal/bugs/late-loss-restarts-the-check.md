# A sharded check's checkpoints are erased before its verdict is saved

Status: open

Rank 3. Found by the testing of checkpoints in release 0.8.0, on real processes.

**How it showed.** The director's worker was killed after a search of 11 million states had ended, while the check was still open. The next director searched the whole space again. The verdict was right.

**Cause.** `Director.dismiss` has the hosts erase their checkpoints as soon as the search ends. The re-check and the save come later.

**A fix, not built.** Free only the memory then, and erase when the coordinator says that the job has ended. `test_checkpoints_go_when_the_check_is_over` would change with it.

**Test.** `test_a_director_that_is_lost_before_it_saves_the_verdict_costs_no_second_search` in [test_open_checkpoints.py](../../tests/worker/test_open_checkpoints.py) is expected to fail.
