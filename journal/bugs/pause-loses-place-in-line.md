# A pause of 3 s cost a running sharded check its hosts

Status: fixed

Rank 3. Found by the testing of the fix for [a flood of sharded checks](sharded-flood-starves-a-large-check.md), which caused it.

**How it showed.** In the script (`journal/bugs/scripts/foundry4/pause_loses_place_in_line.py` at 3b2959cd), a check runs on both of two workers while others wait. Its director or the coordinator is paused for 3 s. It then lost a host, and began again.

**Cause.** A loan ended 2.5 s after its last renewal, and came back at the end of the line. A new director also did not know how many hosts the check needs.

**Fix.** A loan lasts while its job is open and a worker holds one of its shards, and keeps its least for the next director.

**Cost.** Checks that wait for those hosts may wait up to a minute longer if no director comes.

**Test.** `test_a_running_check_keeps_its_hosts_while_its_director_is_away` in [test_loans.py](../../tests/coordinator/sharing/test_reservations.py)
