# A check that is too large never ended if one worker could not take part in shards

Status: fixed

Rank 2. Found by the testing of the fix for [a shortage of hosts](shortage-of-hosts-is-the-verdict.md), which caused it.

**How it showed.** In the script (`journal/bugs/scripts/foundry3/too_large_check_never_ends.py` at 3b2959cd), one of four workers has its shard port closed. A check that filled the other three went from director to director for ever.

**Cause.** A worker that polls counted as a host. A check whose hosts did not stay was handed back, and that never counts against a job.

**Fix.** A host that is lent and does not stay is treated like one that is away. The director keeps the check, says how many hosts stay, and tries again, giving up its loan while it rests. After four fills and ten minutes
the full shard is the result, which also says how many stayed.

**Cost.** That check takes ten minutes to end, since a cut that will heal looks the same until then. The script's wait grew by as much, and the check ended after 664 s.

**Test.** `test_a_host_that_does_not_stay_is_waited_for_as_one_that_is_away` in [test_proving.py](../../tests/worker/test_proving.py)

The limit of ten minutes was [later removed](shortage-of-hosts-is-the-verdict.md#no-time-limit), since it let a long cut decide the result. The check stays with one director, rests between tries and says why.

So it could again wait without end.

## In 0.11.0

Both rules had the same flaw. A check that needs a missing worker's memory must either wait for it or give a result that depends on the fault, as long as memory is the only room.

| Option | Outcome |
|---|---|
| End `inconclusive` after a time | Tried twice before. A long cut then decides the result |
| Let the others use more memory | Not built. `--shard-memory` is what keeps a machine alive |
| Swap whole ranges through their checkpoints | Not built. Each swap is a change of hands, which costs a pass over the borders |
| **The others keep their states in mapped files, with more room in all than the whole cluster has** | Kept. The kernel's store only takes its blocks from another allocator |

A timer now chooses only when to stop waiting. A full shard is the result only after the check has had the room of all workers, in memory or on disk.

**Result.** Three real workers verified 11 million states that two cannot hold in 11 s. With one killed, 0.10.0 had no verdict after 400 s, and this release has it after 174 s. With one port closed it took 199 s. The machine was busy.

**Cost.** Such a try writes all its states to the disk, and is as slow as the disk once they pass the system's cache. That case was not measured. A check still waits if the disks are too small, or if most workers that poll cannot be reached by any director.

**Tests.** `test_a_check_ends_as_on_all_hosts_though_some_are_missing` in [test_proving.py](../../tests/worker/test_proving.py) replaces the test that a host is waited for however long that takes, and demands the same verdict. `test_a_check_that_is_too_large_ends_although_a_host_never_stays` and `test_a_host_that_stands_in_for_others_holds_their_states_in_files` are in [test_shard_losses.py](../../tests/worker/test_shard_losses.py).
