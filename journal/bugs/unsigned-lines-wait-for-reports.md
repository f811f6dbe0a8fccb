# In an epoch without signers, a burst of alarms waited a quarter of a second

Status: fixed

Rank 3. Found by the [simulator](../testing/controller-simulator.md), in steady seeds 301022 and 311156 with the first epoch made unsigned.

**How it showed.** A group with liars runs the files of release 0.4.0. The last of eight alarms arrives after more than 0.2 seconds. The manual allows 0.1.

**Cause.** Such an epoch delivers only what is stable, and a few slots are reported only every 0.1 seconds. A burst could wait for two such rounds.

**Fix.** In that epoch a member reports as soon as its sync has ended.

**Cost.** One report to each peer for each sync, until the group has an epoch with new keys.

**Test.** `tests/controller/test_unsigned_delay.py` at b61f0fd.
