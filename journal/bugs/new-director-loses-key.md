# A pause of the director made a sharded check `inconclusive`

Status: fixed

Rank 2. Found by the testing of sharded checks under faults.

**How it showed.** The shards filled after a fifth of the states that they hold in a calm run.

**Cause.** A director that found running shards used the default split for each further try, whose thick borders need several times the memory.

**Fix.** The shards tell it their split.

**Tests.** `test_a_second_director_finishes_what_a_lost_one_began` in `tests/worker/test_shard_processes.py`.
