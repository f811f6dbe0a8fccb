# A setting that waits for room outranks a later one

Status: fixed

Rank 1. Found by the testing of plain use, and of restarts, on release 0.6.0.

**How it showed.** With a full window, `breaker=closed` waited. `breaker=open` came three seconds later, by another connection or call, and every member kept `closed`.

**Cause.** A broadcast got its version when it entered the machine, and writers took turns to enter.

**Fix.** It takes its turn when the node reads it, and each lane is one queue. So writers no longer take turns: an ordinary broadcast waits behind all that was read before it.

**Test.** `tests/controller/runtime/test_order.py`. A test in `test_controller.py` had asserted the wrong order.
