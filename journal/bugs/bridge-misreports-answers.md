# The bridge reports commands as accepted that were not carried out

Status: fixed

Rank 1. Found by the testing of the example bridge, on real processes at ad3b774f.

**How it showed.** It said `"accepted": true` for another station's selection, and kept to it after a negative termination.

**Cause.** It took every confirmation for its own, and dropped every termination.

**Fix.** Only an answer to the command that it has passed on counts, and a negative termination is broadcast as a refusal. Waiting for the termination before any answer would not do, since outstations need not send one.

**Test.** `test_only_the_bridges_own_commands_are_answered_and_a_late_failure_is_reported` in tests/docs/test_iec104.py.
