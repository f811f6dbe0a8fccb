# Seven contrived requests held all of a coordinator's processes

Status: fixed

Rank 2. Found by the testing of inputs, on release 0.6.0.

**How it showed.** Another engineer's request on a network got no reply.

**Cause.** Only the number of placements was bounded, and one engineer could use the whole pool.

**Fix.** The work of listing them has a limit, the pool has one process more than an engineer may use, and checks go through it too.

**Test.** `test_one_engineers_endless_work_leaves_a_process_for_the_others` in `tests/coordinator/networks/test_computing.py`.

**Cost.** Models that take over 100,000 steps to list are refused.
