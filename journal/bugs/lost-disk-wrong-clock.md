# An older setting wins after a lost disk and a clock that went back

Status: open

Rank 2. Found by the simulator, on release 0.4.0.

**How it showed.** One setting is accepted on a disk and never sent. A newer one is sent from another disk, with an earlier clock. The first disk
comes back, and its setting wins.

**Cause.** The two share no disk and no peer.

**What was tried.** No fix is possible while a member accepts broadcasts alone. The run in which the first disk's setting really was the later one,
with true clocks, leaves the same bytes on every disk.

**Test.** `test_a_setting_from_an_old_disk_does_not_win_because_the_clock_went_back` in
[test_open_limits.py](../../tests/controller/test_open_limits.py).
