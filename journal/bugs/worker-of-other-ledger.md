# A worker with another ledger's addresses took jobs

Status: fixed

Rank 1. Found by the testing of jobs, on release 0.4.0.

**How it showed.** After a restore, workers that still used the old replicas saved their proofs there, and easy requests ended `none-found`.

**Cause.** A poll named no ledger. The proof never arrived, so its text was taken as turned down.

**Fix.** A poll names the ledger by its birth and its last restore. The coordinator turns others away, and `status` lists them as `wrong ledger`.

**Tests.**

- `test_a_worker_of_another_ledger_gets_no_work_and_is_named` in [test_trouble.py](../../tests/coordinator/faults/test_trouble.py)

**Costs and choices.** A worker makes one more query for each lease.
