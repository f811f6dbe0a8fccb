# Shards could run out of time on a protocol that one process fails

Status: fixed

Rank 3. Found by a reading of [the fix for the other limits](shards-miss-violation.md).

**How it showed.** With its first look turned off and its only shard paused, a check with a limit on time was inconclusive, where one process fails the protocol at once.

**Cause.** The director searched alone only after the shards had stopped, and at the limit on time there is none left.

**Fix.** Under a limit on time it searches beside the shards from the start. Its failure ends the check, and its pass is never used.

**Cost.** `check --shards` takes one more core, and up to one more shard's memory. Checks on a cluster have no limit on time, and are unchanged.

**Test.** `test_shards_that_run_out_of_time_fail_what_one_process_fails` in [test_shard_processes.py](../../tests/worker/test_shard_processes.py).
