# A worker that has moved to another check keeps the first one's checkpoints

Status: fixed

Rank 3. Found by the testing of checkpoints in release 0.8.0, on real processes.

**How it showed.** A second check took one of the first one's three workers, and both were cancelled. That worker still had 84 MiB of checkpoints 15 s later. They go only once it lacks room, or has been up for an hour.

**Cause.** `Hosting.to_drop` names only the subject of a worker's last shard.

**Fix.** A check's folder has the id of its job. A worker names those in every poll, also after a restart, and the coordinator answers with the ones that have ended. Folders of workers that never come back still wait for the hourly sweep.

**Test.** `test_a_worker_that_has_moved_to_another_check_drops_the_checkpoints_of_both` in [test_shard_losses.py](../../tests/worker/test_shard_losses.py).
