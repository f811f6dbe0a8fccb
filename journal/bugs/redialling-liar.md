# A liar that keeps redialling stops a correct origin's lane

Status: fixed

Rank 2. Found by the testing of changes and liars on real nodes.

**How it showed.** A member that was catching up delivered nothing of that origin in 165 s.

**Cause.** A source's credit and marks belonged to its connection.

**Fix.** They belong to the peer. A new connection goes on with the credit that the last had left.

**Tests.** In `tests/controller/simulation/test_skipping.py`: `test_a_liar_that_keeps_redialling_cannot_put_off_a_skip`.
