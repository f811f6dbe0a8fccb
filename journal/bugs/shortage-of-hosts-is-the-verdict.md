# A restart of two workers, or another engineer's check, ended a sharded check `inconclusive`

Status: fixed

Rank 2. Found by checking a record of clients' calls under faults.

**How it showed.** In [the script](scripts/operator2/shortage_of_hosts_is_the_verdict.py), four workers verify a check. With two of them away for 15 s it ended at the memory limit, and so did 3 of 20
when two engineers asked at once.

**Cause.** A full shard was the result if the check had had all the hosts that it could get at that moment, or had filled one four times.

**Fix.** It is the result only if the check had nine tenths of the cluster, which is the most workers that there were in the last ten minutes. Otherwise the check waits, says so, and starts again: first with any more hosts, then with that many.
Such checks are served one after the other. After four fills with hosts that do not stay, it is handed back.

**Cost.** After workers are removed, a check that is too large takes up to ten minutes longer to say so. One that needs the whole of a small cluster waits until no other sharded check runs.

**What is left.** The count is in the coordinators' memory. If both restart while workers are away, those are not waited for.

**Tests.**

- `test_a_check_that_fills_its_shards_waits_for_absent_workers_until_the_cluster_has_shrunk` in [test_proving.py](../../tests/worker/test_proving.py)
- `test_checks_that_have_filled_their_shards_get_all_hosts_one_after_the_other` in [test_loans.py](../../tests/coordinator/test_loans.py)
