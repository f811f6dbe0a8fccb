# An export could pass for evidence that it did not hold

**Found by** an independent test of the clients, from two smaller finds of an earlier one.

**How it showed.** `export` of a saved answer that lacked some origins said VERIFIED and exited with 0. With `CDPATH` exported, a failed protocol's `run-sat.sh` changed into an earlier folder of the same name, and printed PASSED.

**Cause.** Only `--request` was checked for missing origins, while a file got a warning. The scripts used a plain `cd` with a relative path.

**Fix.** A partial answer is inconclusive from a file too, unless one of its plans fails. Every script of the project clears `CDPATH` for that `cd`.

**Tests.** `tests/recheck/test_export_guards.py`.
