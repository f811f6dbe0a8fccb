# A sharded check's checkpoints are erased before its verdict is saved

Status: fixed

Rank 3. Found by the testing of checkpoints in release 0.8.0, on real processes.

**How it showed.** The director's worker was killed after a search of 11 million states had ended, while the check was still open. The next director searched the whole space again. The verdict was right.

**Cause.** `Director.dismiss` has the hosts erase their checkpoints as soon as the search ends. The re-check and the save come later.

**Fix.** The director has its hosts erase only when a shard was full, since the check then begins again. Otherwise they free their memory, and erase when the coordinator says that the job has ended. `test_checkpoints_go_when_the_check_is_over` asserted the old behaviour, and was replaced by one test for each case.

**Test.** `test_a_director_that_is_lost_before_it_saves_the_verdict_costs_no_second_search` in [test_shard_losses.py](../../tests/worker/test_shard_losses.py).
