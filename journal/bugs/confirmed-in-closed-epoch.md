# A broadcast is confirmed in a closed epoch, and never delivered

Status: fixed

Rank 1. Found by the testing of starts on old and empty folders, on release 0.6.0.

**How it showed.** A member of a group that had grown from a pair started on an old copy, out of reach. It confirmed a broadcast alone, and its peers reported `missed`.

**Cause.** It signed in the epoch on its disk, although its files closed that epoch.

**Fix.** An origin never signs in an epoch that it knows to be closed, and confirms only once it has settled. [Starts that settle](../controller/settling.md) has the design and its costs.

**Test.** `test_nothing_is_signed_in_an_epoch_that_is_known_to_be_closed` in `tests/controller/simulation/test_starts.py`.
