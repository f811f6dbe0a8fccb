# A limit of 0 makes the unlimited question `none-found`

Status: fixed

Rank 1. Found by the testing of the cluster after release 0.8.0.

**How it showed.** After a withdrawal no theorem refused `max_delay: 0`. Its hopeless search then answered for the question with no limit.

**Cause.** Both had the same name as an aim.

**Fix.** A limit of 0 has its own. Such a request still spends its CPU time on a search that ends at once.

**Tests.** `test_a_limit_of_0_is_not_the_aim_of_no_limit` in [test_rivals.py](../../tests/coordinator/networks/test_rivals.py).
