# One frame ended every member, at each start

Status: fixed

Rank 1. Found by the testing of liars, on release 0.4.0.

**How it showed.** A liar handed an origin's own seal back as a receipt. The origin exited, and did so again at every start.

**Cause.** A value's seal was exactly the seal of a receipt with an empty state, which could not be unpacked.

**Fix.** A receipt must have the state's length. Signed epochs have no such seals. Receipts that wait for a payload are dropped with their epoch.

**Test.** `test_a_values_seal_is_no_receipt` in `tests/controller/test_receipts.py` at b61f0fd.
