# One engineer's requests can starve another's check

Status: open

Rank 2. Found by the check of a record of clients' calls (seed 9302), and then with no fault (`requests_starve_a_check.py` in [scripts/operator2](scripts/operator2)).

**How it shows.** On two workers, one engineer sends 630 requests. Another's check at n=4 is still queued after 42 s, and takes no time alone. It ends once the requests have.

**Cause.** `Placing.place` gives a check only to an idle worker, or to one that holds a job which no request waits for. A worker that always holds awaited jobs is neither.

**Fix.** None was tried.

**Test.** `test_a_check_starts_though_every_worker_holds_a_job_that_a_request_waits_for` in [test_open_limits.py](../../tests/coordinator/test_open_limits.py), expected to fail.
