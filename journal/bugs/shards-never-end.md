# A sharded check fenced its own busy shards, and never ended

Status: fixed

Rank 2. Found by the testing of proofs, on release 0.4.0.

**How it showed.** A ring of 505 actions, whose states take 0.9 ms each, stored no states in 400 s on two shards. Swept spaces lost their workers' leases in the same way.

**Cause.** A slice was a fixed number of states, so it could last 15 s, during which the shard answered no poll.

**Fix.** The kernel pauses after 20 ms, and the rest of the slice goes back to the frontier. A slice that is expanded again for a recovery is split where it paused.
After one very slow state the loop gets 10 ms to itself. The clock decides only when to pause, so no tally depends on it.

**Tests.**

- `test_a_slice_ends_when_its_time_is_up` in [test_keeping_on.py](../../tests/shard/test_keeping_on.py)
- `test_slices_that_pause_and_seeds_that_wait_change_no_tally` in [test_keeping_on.py](../../tests/shard/test_keeping_on.py)

**Costs and choices.** Sizing each slice by the time of the last was rejected: cheap states are often followed by swept ones that take half a second each.
A shard still answers nothing while it doubles the index of one range, or unpacks one.
Bracha at n=14 under `--reduce order` on two shards took 17.3 to 19.9 s, against 13.8 to 19.8 s for 0.4.0, in three alternating runs on a busy machine. That noise could hide a cost of a fifth.
