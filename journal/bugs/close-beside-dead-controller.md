# `--close` passes the guard for a dead controller, and stops a working group

Status: fixed

Rank 2. Found by the independent test of the operator's tools of 0.9.0, on real processes.

**How it showed.** `--close all` was signed for just those groups that had a controller down, even with nothing open. Under `crash:3`, the other six then confirmed nothing.

**Cause.** A forced closing skipped the guard on waiting, and counted as needed whenever a controller was not up.

**Fix.** It is needless if nothing is open and no key is written off, and otherwise the new epoch must be able to do without the absent. `test_a_group_that_has_closed_by_itself_is_not_forced` asserted the old behaviour, and now demands the refusal.

**Test.** `test_a_forced_closing_does_not_stop_a_group_that_works_beside_a_dead_controller` in tests/fleet/rollout/test_guards.py.
