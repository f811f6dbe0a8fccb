# A sharded check that loses most of its shards ends `inconclusive` if another check has the hosts

Status: fixed

Rank 2. Found by the testing of the fixes to jobs (`most_shards_lost_is_the_verdict.py` in `journal/bugs/scripts/operator2` at 3b2959cd).

**How it showed.** Three of four workers were killed for 15 s while another engineer's check began. A check that four workers verify was saved as `inconclusive`.

**Cause.** The count of hosts that it had fell below zero. A loan of none was then "more", and none also means "it had them all".

**Fix.** The count is at least one.

**Test.** `tests/worker/test_proving.py::test_a_check_that_has_lost_most_shards_waits_while_another_has_the_hosts`
