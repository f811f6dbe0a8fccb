# Requests on one origin with over 64 different limits never end

Status: fixed

Rank 2. Found by the testing of requests and batches in release 0.8.0.

**How it showed.** 66 hopeless requests on one worker were all open after 37 minutes.

**Cause.** The record kept the latest 64 aims, so a request's effort was gone when its turn came again.

**Fix.** It keeps every aim that has a request, and 64 others.

**Tests.** `test_more_limits_than_a_record_keeps_may_be_open_at_once` in [test_rivals.py](../../tests/coordinator/networks/test_rivals.py).
