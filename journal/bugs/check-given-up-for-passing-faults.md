# Passing faults ended a check as `inconclusive`

Status: fixed

Rank 2. Found by reading the manual's own limits, on release 0.4.0.

**How it showed.** Two killed processes, 30 s of hand-backs or three losses of shards ended a check. A worker that could not start a thread counted as a crash.

**Cause.** Workers made results of their own trouble.

**Fix.** Workers only hand jobs back. A lack of disk, memory, threads or shards never counts. The coordinator gives a job up after two crashes of its own
computation or eight kills, on two machines if there are two.

**Tests.**

- `test_a_job_that_no_worker_is_able_to_do_stays_open_and_says_why` in [test_trouble.py](../../tests/coordinator/faults/test_trouble.py)
- `test_a_resizing_that_failed_is_not_taken_as_tried` in [test_proving.py](../../tests/worker/test_proving.py)
- `test_a_check_whose_shards_are_lost_is_handed_back` in [test_proving.py](../../tests/worker/test_proving.py)
