# A restored ledger could go on trusting its backup's proofs

Status: fixed

Rank 2, after a trigger that has not been seen. Found by reading the code, in the testing of the operator's tools.

**How it showed.** With a fault planted in the review of proofs, `restore` succeeded. The new ledger did not know that it was restored, so the backup's proofs and
tokens still counted.

**Cause.** A restore appends a `Restored` command to the log. A command that raises changes nothing, and nobody waited for this one's outcome.

**Fix.** `restore` applies the log in each copy, and fails with the reason if that command is rejected. It then makes no ledger, and leaves the backup as it is.

**Cost.** A restore from a replica's folder applies the log's tail once more for each copy.

**Test.** `test_a_restore_fails_if_the_new_ledger_would_go_on_trusting_the_backups_proofs` in [test_backups.py](../../tests/ledger/storage/test_backups.py).

The trial runs on a copy of the state. At first it kept its result, so `test_three_lost_disks_are_refused_with_a_reason`, whose replicas run another
application, found its unflushed entries rejected.
