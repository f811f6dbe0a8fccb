# A live run that can never finish keeps its request open

Status: open

Rank 2. Found by a reading of the fixes to jobs.

**How it showed.** If every worker hands the winner's run back for ever, the request stays open until it is cancelled. Its `delay` and `status` give the reason.

**Cause.** No answer goes out unconfirmed, and nothing tells a run that can never finish from one that passing trouble stops.

**Fix.** None was built. A limit on tries [let unconfirmed answers out](live-run-never-retried.md). It needs an outcome that ends a request without an answer.

**Tests.**

- `test_a_request_ends_though_no_worker_can_ever_finish_its_live_run` in [test_open_limits.py](../../tests/coordinator/test_open_limits.py), expected to fail
