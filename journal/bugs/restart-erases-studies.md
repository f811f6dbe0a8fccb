# A restart erases every study

Status: fixed

Rank 1. Found by the testing of the console's pages, in Chromium at ad3b774f.

**How it showed.** After a restart, a finished study's link gave "this coordinator has no study". The other coordinator never knew it.

**Cause.** Studies were kept in one coordinator's memory.

**Fix.** The ledger keeps each study and its rows: [a study is a job](../serving/studies-as-jobs.md).

**Test.** tests/study/test_under_faults.py, which restarts the whole cluster, and kills or pauses the active coordinator.
