# A damaged file beside a checkpoint stops a new coordinator's planning for 10 s

Status: fixed

Rank 3. Found by the second testing of the cluster's changes, on real processes. It was never released.

**How it showed.** The file with a check's job held a proof's id that was cut short. Each plan of a new coordinator then raised an error, and a request of 0.4 s took 9.7 s.

**Cause.** The coordinator read a problem's name from that id, which had come only from its own orders before.

**Fix.** An id that names no problem has no owner, so its checkpoints are erased.

**Test.** `test_checkpoints_whose_job_is_damaged_are_erased` in tests/worker/test_shard_losses.py.
