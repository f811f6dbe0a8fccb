# A check with stand-ins ignored its checkpoints after all its workers restarted

Status: fixed

Rank 3. Found by an independent test of [workers that stand in for missing ones](too-large-check-never-ends.md).

**How it showed.** Two workers stood in for a third, and restarted at 9 of 11 million states. The check began at 0, filled its shards, waited two minutes for the missing worker, and began at 0 again.

**Cause.** Only the director and the running shards knew for how many workers each had room. That number was also part of the checkpoints' name, so a new director's shards took them for another check's.

**Fix.** The number is no longer in that name. Each worker keeps it in a file beside the checkpoints, and opens its shard with at least that room. The shards' own name still has it, so a director never counts on more room than they have.

**Cost.** The new director does not learn the number. If a shard fills all the same, as on a worker that came back with an empty folder, the check waits and begins again as before.

**Test.** `test_a_stand_in_that_restarts_with_its_director_goes_on_from_its_checkpoints` in [test_spills.py](../../tests/worker/test_spills.py)
