# A flood of small sharded checks starved a check that needs every worker

Status: fixed

Rank 2. Found by a reading of the rules for loans.

**How it showed.** In the script (`journal/bugs/scripts/operator2/sharded_flood_starves_a_large_check.py` at 3b2959cd), one engineer's check needs all three workers, and another has 600 small sharded checks queued. The large one waited for all of them.

**Cause.** Every check that had not filled its shards got one host first, however late it came. It could also take that host from a large check that was running.

**Fix.** A check that has filled its shards names the least that it can use. Loans stand in line, with each engineer's first before anyone's second, and each in turn gets its least if that many are left. An engineer
whose first loan ends goes to the back. So the head of the line always runs, and a check gets there after at most one check of each other engineer.

**Cost.** While a check needs every worker, later sharded checks wait for its end and say so. One that had begun on a spare host loses its states. A worker holds one shard, so one of the two has to wait.

**What is not a bug.** After `up` with fewer workers, such a check waits ten minutes for the others, and says so. Until then nothing tells them from workers that are still starting. It now keeps no host idle meanwhile.

**Tests.** `test_a_check_that_needs_every_host_waits_for_one_check_of_a_flood` and the three after it, in [test_loans.py](../../tests/coordinator/sharing/test_reservations.py)
