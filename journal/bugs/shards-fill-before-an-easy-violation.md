# `check --shards` fills its shards before it finds an easy violation

Status: fixed

Rank 3. Found by the testing of the ledger and of sharded checks.

**How it showed.** One process refuted a protocol after about a million states. Four shards of a cluster passed 190 million without meeting the violation.

**Cause.** Shards search wide. `--shards` skips the try on one worker, and on a cluster the director searched alone only after the shards had filled.

**Fix.** That try now runs beside the shards, and a violation from it ends the check. Any other result of it, or its death, is ignored.

**Cost.** Up to a minute of one core and 512 MiB on the directing worker.

**Tests.** `test_a_check_that_begins_on_shards_ends_with_a_violation_that_one_process_finds` and the next one in `tests/worker/test_proving.py`.
