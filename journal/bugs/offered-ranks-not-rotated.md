# An offered file was not tried in rotating ranks

Status: fixed

Rank 3. Found by the testing of verdicts, on release 0.6.0.

**How it showed.** On a ring, 9 of 13 origins stayed unserved.

**Cause.** The other nodes followed the origin in the file's order.

**Fix.** Rotations are tried too.

**Test.** `test_a_file_is_tried_on_a_network_in_every_rotation` in `tests/worker/test_offers.py`.
