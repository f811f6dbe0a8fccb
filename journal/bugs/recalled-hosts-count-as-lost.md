# Hosts that the coordinator took back were given up as hosts that do not stay

Status: fixed

Rank 2. Found by a reading of the fix for [a check that never ended](too-large-check-never-ends.md), and shown with scripted hosts.

**How it showed.** A check that would fit on all workers lost a host to another check in each try. After four fills and ten minutes it was saved as `inconclusive`, with "only 2 of 4 workers stay in it".

**Cause.** A recalled host was counted as fenced, and each fenced shard was subtracted twice. Earlier fills counted too, whatever their cause. And a new director knew nothing of shards that were lost before its time.

**Fix.** The director names the hosts that have held their share from the start, which the plan's tenures also show to its successor. Only a host that was lent all through a try can count as not staying, and only such fills in a row count.

**Tests.**

- `test_hosts_that_the_coordinator_takes_back_are_not_given_up_as_hosts_that_do_not_stay` in [test_proving.py](../../tests/worker/test_proving.py)
- `test_only_hosts_that_held_their_share_from_the_start_have_stayed_whoever_directs` in [test_simulation.py](../../tests/shard/test_simulation.py)
