# A host's second address was never tried

Status: fixed

Rank 2, in 0.6.0. Found by the testing of the public interfaces.

**How it showed.** If the first address of each name dropped packets, the group never formed.

**Cause.** The first attempt used all of the caller's time.

**Fix.** The next address starts after 250 ms, and the first to connect cancels the rest. The cluster, relays and `fleet status` use the same function.

**Test.** `test_a_silent_address_does_not_hold_up_the_next`, in `tests/system/test_names.py`.
