# A sharded check that ran its workers out of memory was handed out again for ever

Status: fixed

Rank 2. Found by the testing of the core.

**How it showed.** The script (`journal/bugs/scripts/core/check_ends_every_worker.py` at 3b2959cd) kills any worker that passes 400 MiB. Workers died in turn without end, and `status` gave no warning.

**Cause.** Shards live in the workers' own processes. A host's death was not counted against the check, and could start the count of its directors' deaths again.

**Fix.** A host's death counts if its shard had 64 MiB and it was restarted since the first death. Hosts that die together count once. After eight the check is taken from
its director and ends inconclusive. Each 5% of new growth forgives one death, so a long check outlives ordinary faults. The director computes in child processes.

**Tests.**

- `test_a_check_that_kills_host_after_host_is_given_up` in [test_loans.py](../../tests/coordinator/sharing/test_reservations.py)
- `test_hosts_that_die_do_not_count_against_a_check_that_grows_or_is_small` in [test_loans.py](../../tests/coordinator/sharing/test_reservations.py)
- `test_restarting_every_host_once_does_not_count_against_a_check` in [test_loans.py](../../tests/coordinator/sharing/test_reservations.py)

**Costs and choices.** Starting the count again at each 5% failed: noise in the reported size did that. About ten workers still die first, and a large check that makes no headway through
eight unrelated deaths is given up too. A shard in a process of its own would spare the workers, but would need its own port or a relay for every batch.
