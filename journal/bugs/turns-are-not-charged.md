# A peer can take twice its share of a member's processor

Status: fixed

Rank 3. Found by [comparing old reports with their ports](../testing/review-of-loosened-tests.md).

**How it showed.** One peer of eleven sent one `Again` for each turn of a member, and took 32% of a core where its share is 15%. With an empty range it took 26%. That was one run, on sockets within one process.

**Cause.** `Links.on_frame` charges the time of `receive`. The turn that the frame causes, with its tick and the filling of frames, is charged to nobody.

**Fix.** A turn's time is divided among the peers whose frames came since the last one. The same flood then took 16% of a core, against 35% just before. A turn that delivers is not charged, or a ring's two neighbours would pay for all of the group's broadcasts.

**Cost.** A source also pays for the turns that store what it serves, so catching up may be slower in a large group. That has not been measured.

**Test.** `tests/controller/links/test_turns.py`.
