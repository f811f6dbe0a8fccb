# A restore turned a verified check into an inconclusive one

Status: fixed

Rank 1. Found by the testing of the operator's tools, on release 0.6.0.

**How it showed.** Release 0.5.0 verified a file with 35 states, under a `max_states` of 1,000. After 0.6.0 had restored the backup, that check ended `inconclusive`, its key stayed `unconfirmed`, and `export` refused it.

**Cause.** The checker of 0.6.0 needs 1,825 states for that file. `_check` in `worker/jobs.py` kept the limit on states for a check that is redone, and took reaching it as final.

**Fix.** A check that was decided once is redone with no limit on states, as it already was with none on time.

**Test.** `test_a_check_that_was_decided_is_redone_without_its_limit_on_states` in `tests/worker/test_setbacks.py`.

**Cost.** Such a check may use more states than its engineer allowed. It can be cancelled.
