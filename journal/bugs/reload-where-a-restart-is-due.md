# A controller that has missed its restart is told to reload

Status: fixed

Rank 3. Found by reading the code of 0.10.0, and then shown by its test.

**How it showed.** A controller was down during an upgrade or a move, or was only reloaded. The next apply said `reload`.

**Cause.** A silent controller was taken to have its group's files, and any other was judged by the files that it had last read.

**Fix.** The epoch with which it started counts, and a silent one is told to restart.

**Test.** `test_a_controller_that_has_missed_its_restart_is_not_told_to_reload` in tests/fleet/rollout/test_guards.py.
