# A restored ledger knows of no later dispute or withdrawal

Status: a limit

Rank 2. Found by the review of the project's own records, on release 0.4.0.

**How it showed.** A key that was disputed after the backup is served again once it has been proved again.

**Cause.** The dispute was only in what was lost.

**Why no fix exists.** Take two runs with the same backup, after which every machine is lost. In one, a key was disputed after the backup. `restore` has the same input
in both, so the restored ledger serves the key in both or in neither. Any key might have been that one, so neither means that it may never serve any protocol.
To tell the runs apart, the dispute would have to be saved on something that outlives the five disks, and that would be a later backup.

It does what can be done without knowing: it proves every text and runs every winner again, so a dispute that repeats is found again. A build can be
[withdrawn again](withdraw-after-restore.md) at once.

Each other place that could remember one was weighed:

| Place | Why it does not close the gap |
|---|---|
| A surviving replica's folder | It holds the disputes that reached it. `restore` takes it in place of the backup, and `status` names the latest |
| Coordinators, workers and the learner | They hold nothing that must last, and may be lost with the disks. A restore is for the case in which they were |
| Serving no restored key ever again | It forgets nothing, but bars every sound protocol in the backup. A key that was first found after the backup would still come back |

**Tests.**

- `test_a_restored_ledger_does_not_serve_a_key_that_was_disputed_after_the_backup` in [test_open_limits.py](../../tests/ledger/replication/test_open_limits.py)

## In 0.6.0

The argument was read again and holds. The expected failure became `test_a_restored_ledger_knows_no_later_dispute_and_so_proves_and_runs_each_protocol_again`.
