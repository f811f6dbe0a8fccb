# A check that is too large never ended if one worker could not take part in shards

Status: open

Rank 2. Found by the testing of the fix for [a shortage of hosts](shortage-of-hosts-is-the-verdict.md), which caused it.

**How it showed.** In the script (`journal/bugs/scripts/foundry3/too_large_check_never_ends.py` at 3b2959cd), one of four workers has its shard port closed. A check that filled the other three went from director to director for ever.

**Cause.** A worker that polls counted as a host. A check whose hosts did not stay was handed back, and that never counts against a job.

**Fix.** A host that is lent and does not stay is treated like one that is away. The director keeps the check, says how many hosts stay, and tries again, giving up its loan while it rests. After four fills and ten minutes
the full shard is the result, which also says how many stayed.

**Cost.** That check takes ten minutes to end, since a cut that will heal looks the same until then. The script's wait grew by as much, and the check ended after 664 s.

**Test.** `test_a_host_that_does_not_stay_is_waited_for_as_one_that_is_away` in [test_proving.py](../../tests/worker/test_proving.py)

The limit of ten minutes was [later removed](shortage-of-hosts-is-the-verdict.md#no-time-limit), since it let a long cut decide the result. The check stays with one director, rests between tries and says why.

So it can again wait without end, and `test_a_check_that_is_too_large_ends_although_a_host_never_stays` in [test_shard_losses.py](../../tests/worker/test_shard_losses.py) is expected to fail. A fix would spill to disk, or end `inconclusive`. The second goes against `test_a_host_that_does_not_stay_is_waited_for_however_long_that_takes`.
