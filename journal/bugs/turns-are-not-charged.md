# A peer can take twice its share of a member's processor

Status: open

Rank 3. Found by [comparing old reports with their ports](../testing/review-of-loosened-tests.md).

**How it showed.** One peer of eleven sent one `Again` for each turn of a member, and took 32% of a core where its share is 15%. With an empty range it took 26%. That was one run, on sockets within one process.

**Cause.** `Links.on_frame` charges the time of `receive`. The turn that the frame causes, with its tick and the filling of frames, is charged to nobody.

**Fix.** None has been tried. A turn's time could be divided among the peers whose frames caused it.

**Test.** `tests/controller/runtime/test_turns.py` is expected to fail.
