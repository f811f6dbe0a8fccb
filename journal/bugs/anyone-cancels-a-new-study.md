# Any engineer can end another's new study

Status: fixed

Rank 2. Found by the testing of checkpoints and of studies over HTTP, on real processes at ad3b774f.

**How it showed.** A cancel of the study's batch, before its first request, got a 200. The study then failed.

**Cause.** The batch's id was published before the ledger knew its owner.

**Fix.** One command saves the study and its empty batch.

**Test.** `test_nobody_else_can_cancel_a_study_or_its_batch_before_its_first_request` in tests/catalog/test_studies.py.
