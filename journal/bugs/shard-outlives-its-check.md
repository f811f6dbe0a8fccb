# A shard outlived its check

Status: fixed

Rank 3. Found by a record of clients' calls while workers were drained and roles were killed.

**How it showed.** `status` showed a worker as `draining` for about a minute, with no task. The seed that showed it once did not show it again, since the check must end within a takeover.
Pausing the workers, killing the active coordinator and cancelling the check shows it at once.

**Cause.** A host reported only the digest of its shard's state space. The coordinator knew the job from the director's reservation, and ordered a drop when that job ended. A new coordinator had no reservation,
so the shard stayed until it gave up waiting for a director. Tasks were listed from reservations too, which left out the shards of an open check until its director asked again.

**Fix.** A host names the job in every poll. One function, `Hosting.owner`, decides both whether a shard is kept and which task lists it, so none can be kept and unlisted. The order to drop stays in force, because a director
that hears no coordinator would hand the shard out again.

**Other options.** A shorter wait for a director would lose the progress of open checks. Dropping every shard whose job a new coordinator does not know would restart the proofs of finds at each takeover, since those are not in the ledger.
They get the 10 s of a lease instead. That timer decides only whether states are computed again.

**Tests.**

- [test_hosting.py](../../tests/coordinator/sharing/test_hosting.py)
- `test_no_worker_keeps_a_shard_of_a_check_that_ended_during_a_takeover` in [test_shard_cluster.py](../../tests/worker/test_shard_cluster.py)
- `test_a_host_takes_no_shard_of_a_dropped_check_until_that_is_allowed_again` in [test_shard_processes.py](../../tests/worker/test_shard_processes.py)
