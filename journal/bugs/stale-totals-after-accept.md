# After `--accept`, LibreOffice shows old totals

Status: fixed

Rank 1. Found by the testing of studies in release 0.8.0.

**How it showed.** A sum of the rents in service stayed at 200 after a link of 700 was bought, also after another save.

**Cause.** LibreOffice ignores a sheet's `fullCalcOnLoad`, and calculates only cells that have no result.

**Fix.** The results are removed on every sheet. A new row is refused if a formula's fixed range would leave it out.

**Tests.** tests/study/test_drawn_accepts.py, which runs LibreOffice, and `test_only_formulas_that_cannot_be_stale_keep_their_results` in tests/study/test_saving.py.
