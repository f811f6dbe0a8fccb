# A dossier held an ignored column of passwords

Status: fixed

Rank 2. Found by the testing of the operator's tools.

**How it showed.** A column "Password" was answered with `ignore`. The dossier, which is meant to be mailed, had its values.

**Cause.** Each row was copied whole. Open questions and saved answers quoted such cells too.

**Fix.** The dossier is made from an excerpt. That quotes only the cells that were read, gives only the place of an open question, and leaves other texts out of the answers' keys.

**Test.** `tests/fleet/rollout/test_dossier.py::test_a_dossier_holds_no_cell_that_was_not_read`.
