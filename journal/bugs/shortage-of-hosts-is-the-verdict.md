# A restart of two workers, or another engineer's check, ended a sharded check `inconclusive`

Status: fixed

Rank 2. Found by checking a record of clients' calls under faults.

**How it showed.** In the script (`journal/bugs/scripts/operator2/shortage_of_hosts_is_the_verdict.py` at 3b2959cd), four workers verify a check. With two of them away for 15 s it ended at the memory limit, and so did 3 of 20
when two engineers asked at once.

**Cause.** A full shard was the result if the check had had all the hosts that it could get at that moment, or had filled one four times.

**Fix.** It is the result only if the check had the whole cluster, which is the most workers that there were in the last ten minutes. Otherwise the check waits, says so, and starts again: first with any more hosts, then with nine tenths or more.
Such checks are served one after the other. The ledger holds the number. Each new coordinator counts the ten minutes afresh, and time with no worker at all does not count.

**What was tried.** The first fix kept the number in the coordinators' memory, so a restart of both forgot the absent workers. It also took nine tenths of the hosts for all of them, so on ten workers one restart was still the result.
And it handed a check back if its hosts did not stay, which [never ended](too-large-check-never-ends.md).

**Cost.** After workers are removed, a check that is too large takes up to ten minutes longer to say so. One that needs the whole cluster [waits for the sharded checks ahead of it](sharded-flood-starves-a-large-check.md). The ledger has one more row, and stays at format 5.

**What is left.** Nothing tells a worker that was removed from one that has been away for over ten minutes while others worked. A check that needs it then ends at the memory limit, and can be asked again.
Until that worker returns the two cases look the same, so any rule that ends the check in one ends it in the other. With no such rule, every check that is too large would stay open for good once a worker had been removed.

**Tests.**

- `test_a_check_that_fills_its_shards_waits_for_absent_workers_until_the_cluster_has_shrunk` in [test_proving.py](../../tests/worker/test_proving.py)
- `test_checks_that_have_filled_their_shards_get_all_hosts_one_after_the_other` in [test_loans.py](../../tests/coordinator/sharing/test_reservations.py)
- `test_a_coordinator_that_never_saw_the_absent_workers_counts_them` in [test_loans.py](../../tests/coordinator/sharing/test_reservations.py)
- `test_a_cluster_does_not_shrink_while_it_has_no_worker` in [test_loans.py](../../tests/coordinator/sharing/test_reservations.py)
- `test_a_check_waits_for_workers_that_come_back_after_the_cluster_was_thought_to_have_shrunk` in [test_proving.py](../../tests/worker/test_proving.py), expected to fail

The script now checks n=13 in 22 MiB, since its first check [fits two shards](more-shards-hold-less.md).

## In 0.6.0

The argument holds as long as nobody tells the cluster that a worker was removed. A command for that would only move the fault: until it was run, every check that is too large would stay open.
The expected failure became `test_a_check_must_be_asked_again_if_workers_come_back_after_the_cluster_was_thought_smaller`.

## No time limit

Draining already tells the cluster that a worker is being removed. So each check now keeps the most workers that there have been since ten minutes before it moved to shards, less those that drained, and waits for that many.
A host that is lent and does not stay is no longer given up either. A worker that had been gone for longer when the check began is no fault during it, and is not counted.

The cost is that a check which is too large stays open if workers are removed without draining while it runs, or cannot be reached by the others. Its `delay` says so, and it can be cancelled.
The tests are `test_a_check_waits_for_workers_that_are_away_for_over_ten_minutes` and the one after it in `tests/coordinator/sharing/test_reservations.py`, and `test_a_host_that_does_not_stay_is_waited_for_however_long_that_takes`.

Those counts later gave way to [a roster](check-forgets-long-absent-workers.md), and the wait to [room on disk](too-large-check-never-ends.md#in-0110).
