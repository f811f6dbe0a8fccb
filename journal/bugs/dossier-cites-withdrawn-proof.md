# A complete dossier cited only withdrawn proofs

Status: fixed

Rank 1. Found by the testing of the operator's tools.

**How it showed.** After a withdrawal and a new proof, the page named only the withdrawn builds. It was also `complete` with epochs missing from the log, or files from a controller's folder.

**Cause.** The epoch's record was never held against the ledger, nor the log against the certificates.

**Fix.** A recorded proof is cited only while its very builds stand, and otherwise the ledger's is. A missing epoch or file is a gap.

**Tests.** `test_a_dossier_cites_no_build_that_was_withdrawn`, `test_a_dossier_is_incomplete_unless_every_epoch_and_file_is_there` in `tests/fleet/rollout/test_restored.py`.
