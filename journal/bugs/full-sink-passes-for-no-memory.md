# A check that passes a shard's limit is taken for a lack of memory, and never ends

Status: fixed

Rank 3. Found by the testing of the fixes for checks. It takes no fault, but a small `--shard-memory`. It is new with the fix of [short-worker-ends-check](short-worker-ends-check.md): commit 2488c30d ends the check `inconclusive` after 4 s.

**How it showed.** With `--shard-memory 16`, a ring at n=28 under `crash:6` is checked with `--reduce placements --shards 1`. After 90 s it has been handed back 23 times with "the machine ran out of memory", which is not so. With 64 MiB it ends `inconclusive`.
Without a cluster, the same ring at n=32 with `--memory 16 --max-states 1000` gives that false reason too.

**Promise.** A check that passes a limit ends `inconclusive`, and names the limit.

**Cause.** A `Sink` that reaches its `capacity`, which follows from the limit, reports `NO_MEMORY` as a failed allocation does. `shard._problem_of` takes each such `MemoryError` for the machine's, and so does `Store.raise_if_full` if the store has room.

**Script.** `journal/bugs/scripts/fleet3/full_sink_passes_for_no_memory.py` at 3b2959cd.

**Fix.** A full sink has a status of its own, which is a limit's.

**Test.** `test_a_full_sink_is_a_limit_and_no_lack_of_memory`.
