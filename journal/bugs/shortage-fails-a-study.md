# A shortage on the machine fails a study for good

Status: fixed

Rank 2. Found by reading the code of 0.10.0, and reproduced by its test.

**How it showed.** A study whose process ran out of file descriptors, met an I/O error or could not start ended as `failed`.

**Cause.** Only a kill counted as the machine's fault.

**Fix.** These count too, so the study waits and is begun again.

**Test.** tests/study/test_confined.py.
