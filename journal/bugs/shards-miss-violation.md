# Shards could reach their limit on a protocol that one process fails

Status: fixed

Rank 3. Found by a reading of the project's own records.

**How it showed.** The director's first look missed 4 of 15,695 failures, which shards could then miss within `--max-states`.

**Cause.** Shards search wide, and one process deep.

**Fix.** When shards stop at a limit on states or memory, the director runs the one-process check under the same limits, and reports its failure if it finds one. Its pass is never used.

**Tests.**

- `test_shards_that_reach_their_limit_fail_what_one_process_fails` in [test_shard_processes.py](../../tests/worker/test_shard_processes.py)

**Costs and choices.** Such an inconclusive verdict comes later by one local search, which may take one shard's memory.
