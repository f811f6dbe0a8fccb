# An older setting wins after a lost disk and a clock that went back

Status: fixed, unless the first clock was ahead, or too few members answer to outvote one wrong clock

Rank 2. Found by the simulator, on release 0.4.0.

**How it showed.** One setting is accepted on a disk and never sent. A newer one is sent from another disk, with an earlier clock. The first disk
comes back, and its setting wins.

**Cause.** The two share no disk and no peer, so only the origin's clock ordered them.

**Fix.** Each peer's answer to a start holds its clock. A life gives out no version below the time at which it began by the clocks of most members in reach, who must be two more than can lie. So a machine that comes up
with its clock unset, or set back, still outranks all that it accepted under a true one. Neither half of the clocks in reach can raise a version, nor f liars with one wrong clock.

**What stays, and why.** Take two runs, in which a member's disk B is cut off whenever it is in use, until the end.

| | Run 1 | Run 2 |
|---|---|---|
| 12:00 | On B, with a clock that shows 12:10, it accepts x | Nothing |
| 12:05 | On disk A, with a true clock, it sends y, and all deliver that | The same |
| 12:10 | Nothing | On B, with a true clock, it accepts x |
| 12:15 | It starts on B, and sends x | The same |

From 12:15 on, every disk, clock and message is the same in both, so x gets the same version. It is the older setting in the first and the newer in the second, so one
of them ends wrong. The only way out is to accept nothing while cut off, and `accepted` promises the opposite. All members still agree on the result. The same holds for
a line that a life with a clock set back accepts while cut off, if it restarts before that many have answered. A pair cannot tell which of its two clocks is wrong, so neither follows the other.

**What was tried.** Following the median of the peers that answered [spread one wrong clock](one-wrong-clock-spreads.md). Asking for more than half of all members
let the older setting win with 3 of 7 down. A member cannot tell its own clock being behind from all of its peers' being ahead, so it now believes whichever takes fewer wrong clocks.

**Cost.** If most clocks in reach are ahead, a member's versions are too, from its next start until its own clock gets there. With 2 of 5 down, that takes two wrong clocks.

**Test.** `test_a_setting_from_an_old_disk_does_not_win_because_the_clock_went_back` in
`tests/controller/test_open_limits.py` at b61f0fd. With a first clock that was ahead, it is expected to fail.
