# `check` stated a false bound on traffic

Status: fixed

Rank 1. Found by the testing of proofs.

**How it showed.** It said 40 messages at most, and a liar got 44 sent.

**Cause.** A `relay` at the broadcast was taken to share the origin's lock, which it ignores.

**Fix.** It counts by itself, and as one more value, wherever a `send` can take that lock first.

**Test.** `tests/explain/test_traffic.py`.

**Cost.** None.
