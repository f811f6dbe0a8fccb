# A new member is `up` with 1% of the history

Status: fixed

Rank 1. Found by the testing of epochs and output.

**How it showed.** Within 0.3 s of its start, all four members showed the new one as `up`. It had 6 to 15 of 1,000 broadcasts.

**Cause.** A first start was never `recovering`, and a peer counted as level until the next check, once in three seconds.

**Fix.** A peer is compared on each new connection. A first start after epoch 1 is `recovering` until it has what its peers listed, and a
member that stops recovering without it is `behind` at once.

**Test.** In `tests/controller/test_catching_up.py` at b61f0fd: `test_a_new_member_is_up_nowhere_until_it_has_the_history`.
