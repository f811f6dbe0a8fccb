# The holder of the signing key can rewrite a rollout's log

Status: fixed

Rank 2. Found by the design of the log.

**How it showed.** A run's note was changed and signed again, and the dossier was complete.

**Cause.** Nothing outside the rollout depended on the log.

**Fix.** Each certificate names the log's head, so the controllers hold it. Runs by earlier releases are covered from the next apply on. See [the decisions](../controller/last-gaps-in-changes.md).

**Test.** `test_a_log_that_the_keys_holder_has_rewritten_is_a_gap` in tests/fleet/rollout/test_evidence.py.
