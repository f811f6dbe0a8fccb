# A sharded check stayed with a director that nobody could reach

Status: fixed

Rank 2. Found by the testing of the core, and on record as a limit of 0.4.0.

**How it showed.** In the script (`journal/bugs/scripts/core/unreachable_director.py` at 3b2959cd), the check ended `inconclusive` after 185 s beside two healthy workers. So did any check whose shards were silent for 60 s, or whose range moved 41 times.

**Cause.** The director tried three times and saved `lost` as the result. As it gave up, it also told the shards to drop their states.

**Fix.** The first such ending hands the job back, and another worker goes first. A director that has heard nobody dismisses nobody. A range may move 250 times, which is what its label can count.

**Tests.**

- `test_a_check_whose_shards_are_lost_is_handed_back` in [test_proving.py](../../tests/worker/test_proving.py)
- `test_a_director_that_hears_nobody_leaves_the_shards_to_the_next` in [test_keeping_on.py](../../tests/shard/test_keeping_on.py)

**Costs and choices.** Each unreachable director costs 60 s. Without a cluster there is no other director, and the verdict is still `lost`.
