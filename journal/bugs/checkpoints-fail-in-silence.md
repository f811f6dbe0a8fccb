# A worker that can save no checkpoint does not say so

Status: fixed

Rank 3. Found by the design review of release 0.8.0.

**How it showed.** A worker with under 2 GiB free saves nothing, and no log, metric or warning says so. A restart of such workers loses all the work since their disks filled.

**Cause.** `Holding.save` suppresses every `OSError`, and reports the save as done.

**Fix.** A worker logs a warning at the first write of each shard that fails.

**Test.** `test_a_worker_that_can_save_no_checkpoint_says_so` in [test_shard_losses.py](../../tests/worker/test_shard_losses.py).
