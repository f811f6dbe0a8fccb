# After a restore, a learner kept the weights of the lost ledger

Status: fixed

Rank 2. Found by the testing of the operator's tools, on release 0.4.0.

**How it showed.** After a backup, a withdrawal and a restore, the learner did not start again.

**Cause.** A withdrawal and a restore each add 1 to the generation, which was all that the lineage had.

**Fix.** The lineage includes the restored ledger's origin.

**Tests.**

- `test_two_restores_of_one_backup_have_different_lineages` in [test_conversion.py](../../tests/catalog/test_older_rows.py)

**Costs and choices.** The learner of a ledger that was restored earlier reads it once more after the upgrade.
