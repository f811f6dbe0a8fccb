# A report overwrites edited plans

Status: fixed

Rank 1. Found by reading the code of 0.10.0, and reproduced by its test.

**How it showed.** An edit to `plans/ID.json` was lost at the next run.

**Cause.** Only the network file beside it was checked against the report's record of what it wrote.

**Fix.** Both are, and an edited one is moved aside.

**Test.** `test_edited_plans_are_moved_aside` in tests/fleet/answers/test_own_files.py.
