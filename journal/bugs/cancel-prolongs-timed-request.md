# A cancelled search prolongs another request's `--time`

Status: fixed

Rank 3. Found by the testing of the fixes for requests. No release had it.

**How it showed.** After a request on the same network was cancelled, `--time 0.5` searched for up to 2.1 s.

**Cause.** The cancelled search's unproven finds counted as lost, and every request that they would fit searched for them again.

**Fix.** A request with `--time` does that only if it was open when the coordinator took over. A default request still does, since it relies on the earlier effort.

**Tests.** `test_the_unproven_find_of_a_cancelled_request_does_not_prolong_a_timed_one` in `tests/coordinator/faults/test_kept_answers.py`.
