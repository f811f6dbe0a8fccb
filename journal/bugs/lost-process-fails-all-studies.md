# One process's death fails every running study

Status: fixed

Rank 2. Found by the testing of checkpoints and of studies over HTTP, on real processes at ad3b774f.

**How it showed.** After one computing process was killed, two engineers' studies ended `failed`.

**Cause.** All studies shared a pool that closed when a process died, and the loss was taken for a result.

**Fix.** Each study has its own processes. A step or a run whose process is killed is made again.

**Test.** `test_a_study_survives_the_loss_of_its_processes` in tests/study/test_under_faults.py.
