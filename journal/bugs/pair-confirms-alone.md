# One member of a pair confirms by itself

Status: fixed

Rank 1. Found by the testing of starts on old and empty folders, on release 0.6.0.

**How it showed.** A member confirmed a broadcast while the other restarted, and then lost its folder. Nobody had the broadcast.

**Cause.** One of two is a quorum, and a quorum's vouches confirmed.

**Fix.** `confirmed` takes the receipts of a quorum that cannot all fail, so a pair needs both. [Starts that settle](../controller/settling.md) has the design and its costs.

**Test.** `test_a_pair_confirms_only_with_both_also_across_a_restart` in `tests/controller/simulation/test_starts.py`.
