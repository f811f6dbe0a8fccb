# A range that had moved could count twice toward `--max-states`

Status: fixed

Rank 3. Found by a reading of the code, and shown in the simulator.

**How it showed.** A sharded check whose states fit its limit ended `inconclusive` at that limit, if ranges moved away from a shard that was slow to report.

**Cause.** The director added up each shard's latest report. The old owner's was from before the move, and the new owner had made the same states again.

**Fix.** It adds up only reports that were made under one plan. A check ends with all shards reporting under the same plan, so one that is a state over its limit still says so.

**Cost.** While a shard is silent after a change of plan, its states do not count, so a check that is over its limit may stop a little later.

**Test.** `test_a_range_that_moves_from_a_slow_shard_counts_once_toward_the_state_limit` in [test_simulation.py](../../tests/shard/test_simulation.py)
