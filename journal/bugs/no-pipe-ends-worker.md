# A worker that had run out of files could end in a race

**Found by** an independent test of the cluster, by reading the code.

**Cause.** A failed fork was reported as the worker's own trouble, but the pipe that is made just before it raised a plain `OSError`. The races of shapes do not catch that, and they share a task group with the worker's other work.

**Fix.** Both failures are `Unable`.

**Test.** `tests/worker/test_no_files_left.py`.
