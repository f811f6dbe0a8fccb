# One fast clock lets an earlier setting win

Status: fixed for a peer's clock; no fix is possible for the member's own

Rank 1. Found in the testing of the changes to controllers' starts, by reading the code, and shown on real processes.

**How it showed.** In a group of three, b's clock is an hour fast. a restarts while c is away, and sends `limit=old`. It loses its folder, starts with only c in reach, and sends the urgent `limit=new`.
That is reported as `unconfirmed`, and `limit=old` has the higher version, though a's clock was always right. The same happens if a's own clock was fast, and has been put right.

**Promise.** "One clock that was set back does not let an earlier setting win", and versions rise in the order of an origin's broadcasts.

**Cause.** `Settling._keep_time` takes the time of a single peer if no other has answered. A number that is ahead of the time also stays so at each later start, so clocks no longer order the runs.

**Fix.** A start follows its peers' clocks only if they are an honest set with any one left out, or if its own clock is known to have gone back. It knows that from a claim of its key that lies ahead of the clock,
or from its peers' reckoning: each adds the time that has passed to the last claim that it saw, which takes no wall clock.

**What stays, and why.** A clock that goes back to a time after the last claim that anyone in reach knows, beside one peer that has restarted since, looks just like a right clock beside a fast peer. Only one of the two can come out right, and it is now the member whose own clock is sound, as in 0.6.0.
With `--own`, the later run sees right clocks and no trace of the earlier one, whose clock could have been ahead by any amount. Its alarm must go out, and is reported as `unconfirmed`.

**Cost.** One more number in the answer to a claim.

**Test.** `test_a_peers_fast_clock_lets_no_earlier_setting_win` in `tests/controller/simulation/test_clocks.py`. `test_a_members_own_wrong_clock_lets_no_earlier_setting_win` shows what stays, and is expected to fail.

**Script.** `journal/bugs/scripts/nodes/fast_clock_lets_old_setting_win.py` at 3b2959cd, also with `--own`.
