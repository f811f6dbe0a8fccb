# A check that lost its hosts to the line before its first plan said that no worker was running

Status: fixed

Rank 3. Found by a test of many engineers' sharded checks on two healthy workers. There is no script: it was seen in passing.

**How it showed.** A check showed the delay `its shards were lost: no worker can hold a shard: none is running`, and its worker logged "a job failed".
The check was then tried again, and ended rightly.

**Cause.** The loan was renewed as an empty list before the first plan. The director had no worker to wait for, and stopped at once.

**Fix.** It waits for hosts, as it does after its first plan. Those that it is then lent have the whole time to answer, so each gets a share.

**What remains.** After 60 s without a host the job is handed back, with the true reason `no worker has held a shard for 60 s`.
The reason of a failed try is shown until the next has computed for 30 s.

**Tests.** In [test_keeping_on.py](../../tests/shard/test_keeping_on.py): `test_a_check_whose_loan_is_empty_at_first_waits_and_then_uses_every_host` and
`test_a_check_that_is_never_lent_a_host_stops_and_says_so`.

**Cost.** Such a check keeps its place on its director's worker while it waits.
