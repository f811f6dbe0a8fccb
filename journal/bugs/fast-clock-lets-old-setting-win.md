# One fast clock lets an earlier setting win

Status: open

Rank 1. Found in the testing of the changes to controllers' starts, by reading the code, and shown on real processes.

**How it showed.** In a group of three, b's clock is an hour fast. a restarts while c is away, and sends `limit=old`. It loses its folder, starts with only c in reach, and sends the urgent `limit=new`.
That is reported as `unconfirmed`, and `limit=old` has the higher version, though a's clock was always right. The same happens if a's own clock was fast, and has been put right.

**Promise.** "One clock that was set back does not let an earlier setting win", and versions rise in the order of an origin's broadcasts.

**Cause.** `Settling._keep_time` takes the time of a single peer if no other has answered. A number that is ahead of the time also stays so at each later start, so clocks no longer order the runs.

**Script.** `journal/bugs/scripts/nodes/fast_clock_lets_old_setting_win.py`, also with `--own`.
