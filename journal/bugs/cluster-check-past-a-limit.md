# A cluster takes a file that is past a limit for a crashing checker

Status: fixed

Rank 3. Found by the testing of the cluster and its clients, with files at the limits.

**How it showed.** `check` of a ring at n=32 with `crash:10` exits with 2, since it has over 1,000,000 placements. With `--cluster` it is accepted, two workers log an error with a traceback, and it exits with 20:
"it was given up after 2 tries".

**Promise.** Input past a limit is refused with a message and exit code 2, and no role logs a programming error.

**Cause.** `_check_job` in coordinator/service.py only parses the text, though it is meant to refuse all that `check` does. `setback_of` counts the worker's `Refusal` as a crash. By reading, a key that is too much work goes the same way.

**Script.** `journal/bugs/scripts/clients/cluster_check_past_a_limit.py` at 3b2959cd.

**Fix.** The coordinator counts the placements, in a process of its own, if the size and the faults allow too many. A key that is too much work is still found out by a worker, which ends the check `inconclusive` with that reason and logs no traceback.

**Test.** `test_a_check_with_too_many_placements_is_refused` in `tests/web/test_real_cluster.py`.
