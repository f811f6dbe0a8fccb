# A check that waits for a worker's memory blames the network

Status: fixed

Rank 3. Found by the testing of the fix of [short-host-stalls-shards](short-host-stalls-shards.md), which brought it in. 2488c30d ends the same check `inconclusive`.

**How it showed.** One of three workers may allocate only 20 MiB more, and a check is too large for the other two. It stays open, as it should, but its `delay` is
"it fills its shards, and only 2 of 3 workers stay in it: can they reach each other?". Neither `status` nor any worker's log names that worker or its memory.
Other sharded checks still end, and this one ends 20 s after the limit is lifted.

**Promise.** Trouble in the cluster leaves a job open with the reason in `delay` or `progress` (docs/internals/cluster.md).

**Cause.** `Director._leaves_out` keeps the short addresses to itself and logs nothing. `_Fills._rest` takes every host that did not stay for one that is cut off.

**Script.** `journal/bugs/scripts/last/short_host_and_small_shards.py too_large_for_all` at 3b2959cd.

**Fix.** The reason now names the hosts that did not stay, and both causes.

**Test.** `test_a_director_that_most_workers_do_not_stay_with_hands_the_check_back`.
