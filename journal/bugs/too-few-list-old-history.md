# A new member lacks old history that too few hold, with no `missed`

Status: fixed

Rank 1. Found by the testing of the fixes for upgrades, and by the simulator.

**How it showed.** In a group with liars, only one member had the history from before 0.6.0. The others neither got it nor reported it.
In outage seed 600388767, a removed holder on a network stopped when just two members had it, and one lost folder then left too few.
In relapse seed 710000396, two members reported broadcasts as gone that a third still had.

**Cause.** A member counted only what an honest set had had. A member that had got none of the history did not pass its count on. `Taken` spoke for enough members once they could not all fail.
And a list that had been read under one model was counted under the next before it was read again.

**Fix.** In an upgraded group, a folder that was not converted reports once what too few say that they have had, unless an honest set of holders has had less. It passes that count on, with or without any history of its own.
Among liars, a removed holder on a network waits for a quorum. Lists are set aside before anything is counted under a new certificate.

**What stays.** If an honest set holds less than one member, that member looks just like a liar with a longer list, and nothing is reported. That takes an upgrade while the members were not level.

**Cost.** While too few holders are in reach, a liar can cause one needless `missed` on an empty folder, and later empty folders may be told that count too. Broadcasts that were reported still come if their holders return.

**Tests.** `tests/controller/machine/test_levelling.py`, and the two seeds in `tests/controller/simulation/test_repeats.py`. The test that was expected to fail now gives its group the first certificate of an upgrade, since a group that was never upgraded has no such history, and only a liar would claim any.
