# After a restore, engineers with no open work are refused with 429

Status: fixed

Rank 2. Found by the testing of the operator's tools.

**Promise.** Only an engineer's own backlog slows that engineer, and a restored ledger queues its new proofs by itself.

**How it shows.** `journal/bugs/scripts/operator/restore_locks_out.py` at 3b2959cd (3 minutes). Five engineers have had 2,100 files verified each, never more than 16
at a time. After a backup and a restore, a sixth engineer's first search gets "the cluster has 10,000 open requests, the limit".
With `--one` (30 s), an engineer with 2,100 old passes is refused alike. It lasts until enough of the old checks have been redone.
Each repeated; with `--control` the ledger is only restarted, and every request is taken.

**Cause.** `reopen_check` (catalog/jobs.py) counts every finished check that it queues again in `load` and `open_requests`, which `take_slot`
tests. By the code a withdrawal does the same, and also for failed checks. The queue then has no bound, though the coordinator's plans go through all of it.

**Fix.** From format 5 a redone check takes no slot. The queue of such checks is still not bounded.

**Tests.**

- `test_checks_that_a_restore_queues_again_count_toward_no_limit` in [test_conversion.py](../../tests/catalog/test_older_rows.py)
