# The winner of a request that 0.3.0 cancelled was never run live

Status: fixed

Rank 3. Found by checking a record of clients' calls across an upgrade.

**How it showed.** In the script (`journal/bugs/scripts/operator2/cancelled_winner_never_run.py` at 3b2959cd), the request's winner has no live run for good, and no job is queued.

**Cause.** The review that orders missing runs read the stored answers, and [such a request has none](upgrade-empties-cancelled-answer.md): its answer is made at each read.

**Fix.** The review makes the answer in the same way. A new field of the coordinator's report asks for that, so that entries of format 5 which lack it replay as they did.

**Test.** `test_its_winner_is_run_live_though_not_by_a_report_that_was_logged_without_that` in [test_conversion.py](../../tests/catalog/test_older_rows.py).
