# A warning that names many members made `fleet status` refuse the report

Status: fixed

Rank 3. Found by reading the code of health. Release 0.6.0 does not have it.

**Cause.** A monitor refuses a warning of over 200 characters, and the warnings about waits name every member that is awaited.

**Fix.** The member cuts each warning of its report to that length.

**Test.** `test_a_monitor_takes_a_warning_that_names_many_members` in `tests/controller/node/test_programs.py`.
