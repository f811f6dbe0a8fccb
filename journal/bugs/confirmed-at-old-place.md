# A broadcast is confirmed at a place that is already old

Status: fixed

Rank 1. Found by the testing of starts on old and empty folders, on release 0.6.0.

**How it showed.** One of three lost its folder, and met only the peer that lacked its last two shares. Its next broadcast was confirmed, and then pruned everywhere.

**Cause.** It signed slot 0 again, and a quorum that included itself could confirm that.

**Fix.** A run signs above every place that its peers show, and confirms only once enough have answered. [Starts that settle](../controller/settling.md) has the design and its costs.

**Test.** `test_nothing_is_confirmed_at_an_old_place` in `tests/controller/simulation/test_starts.py`.
