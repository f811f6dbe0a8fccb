# After a cancelled `reconfigure`, the new member was never dialed

Status: fixed

Rank 2. Found by the testing of epochs and output.

**How it showed.** A second call returned at once, and the two members stayed unreachable to each other.

**Cause.** The call itself started the dialers, after it had waited for the sync.

**Fix.** They start whenever the epoch on disk rises, and every call waits for that.

**Test.** `tests/controller/test_positions.py::test_a_cancelled_reconfigure_still_dials_the_new_member`.

**Cost.** None.
