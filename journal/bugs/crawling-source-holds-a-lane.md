# A liar that serves at 80 kB/s stays the source for 256 slots

Status: fixed

Rank 2. Found by an independent test of the rules for liars, slow links and small disks, on real processes.

**How it showed.** Beside two quick correct holders, a restarted member had 15 of 61 broadcasts after 100 seconds. Without the lie it took one second.

**Cause.** Every new byte earned the source time, and only a correct source ends its answer after 2 MiB.

**Fix.** Among liars, only the bytes of the longest correct answer earn time. The same run takes 57 seconds. A slow source is then passed over for twenty times as long as it took.

**Test.** `a_liar_that_serves_slowly_is_not_the_source_for_long` in `testbed/streams/cases/withholding.py`, with its mutant.
