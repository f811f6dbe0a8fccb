# A test of Ctrl-C failed in a background shell

Status: fixed

Rank 1. Found by a run of the tests under load.

**How it showed.** `test_an_interrupted_command_leaves_no_process_and_no_damage` hung.

**Cause.** The command inherited SIGINT as ignored.

**Fix.** `tests/conftest.py` restores the signal for every test.

**Test.** That test, run as a background job.

**Cost.** None.
