# A restore turns a verified check into `inconclusive` for good, if one worker starts before the rest

Status: fixed

Rank 2. Found by the testing of the operator's tools.

**Promise.** A restored ledger keeps its answers, and proves its passes again by itself. Roles may start in any order, and proofs to redo stay queued.

**How it showed.** `journal/bugs/scripts/operator/redone_check_loses_pass.py` at 3b2959cd (2 minutes). A check of 3.6 million states is verified on four workers with
`--shard-memory 64`. After a backup and a restore the same workers are started, one of them 20 s before the others. That one redoes the check
alone and fills its shard. With all four back, the check reads `inconclusive` (memory-limit), its key is `unconfirmed`, and nothing tries again.
It repeated 2 of 2. With `--control` the workers start together, and it is verified.

**Cause.** `reopen_check` (catalog/jobs.py) drops the earlier result, and `save_check` takes any result of the new try as final. By the code, a
withdrawal does the same. `_offer` (catalog/application.py) also takes a `reprove/` job out of the queue when its evidence is inconclusive, which
would leave a protocol out of its old answers.

**Fix.** The job of a check that had been decided is marked as redone. Its re-check has no limit on time, and if it runs out of memory it is handed back, with
that reason in `status`. A proof to redo is offered only once it is decided ([pause-loses-redone-proof.md](pause-loses-redone-proof.md)).

**Test.** `test_a_check_to_redo_that_is_not_decided_stays_queued` in [test_setbacks.py](../../tests/worker/test_setbacks.py).

**Cost.** On a cluster that stays too small, the check is tried again and again until it is cancelled.
