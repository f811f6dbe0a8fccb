# A small study takes gigabytes

Status: fixed

Rank 2. Found by the testing of checkpoints and of studies over HTTP, on real processes at ad3b774f.

**How it showed.** A workbook of 329 kB took 1.9 GiB. A dotted key in a mapping, or a rent of `1e-300000000`, took all there was.

**Cause.** Only the upload's size had a limit.

**Fix.** The kernel limits the memory and the CPU time of a study's processes, and a breach is a refusal that names the limit: [a study is a job](../serving/studies-as-jobs.md). A sent rent has at most 30 decimals.

**Test.** tests/study/test_confined.py, and `test_a_study_past_a_limit_fails_alone` in tests/study/test_under_faults.py.
