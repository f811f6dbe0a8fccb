# A repeated `Standing` slows every alarm

Status: fixed

Found by an independent test of the controllers, on real processes.

**How it showed.** Two Byzantine members claimed batches in 2,000 empty streams, and then repeated their `Standing` 50 times a second. Alarms took about twenty times as long.

**Cause.** Each `Standing` had all the claims weighed again. The time of that turn was charged in equal parts to all who had sent a frame.

**Fix.** All claims are weighed only when a connection or an epoch changes. Peers share a turn's time in proportion to the time of their frames. A turn that delivers is still charged to nobody. The same test made such turns slow with batches that named 500,000 processes, which now convict their origin.

**Test.** `a_liars_false_counts_cost_no_later_tick` in `testbed/streams/cases/withholding.py`, with its mutant.
