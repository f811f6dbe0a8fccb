# Bad uploads push finished studies out

Status: fixed

Rank 1. Found by the testing of the console's pages, in Chromium at ad3b774f.

**How it showed.** After 33 more uploads, half of them spoiled, a finished study was gone.

**Cause.** All engineers shared 32 places in memory.

**Fix.** The ledger keeps all of them.

**Test.** `test_later_studies_push_none_out` in tests/catalog/test_studies.py.
