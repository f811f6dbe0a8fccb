# A report's folder kept the protocols of earlier runs

Status: fixed

Rank 2. Found by the testing of fleets and rollouts.

**How it showed.** After a group's model changed, the old file stayed beside the new one, though it failed for the group.

**Cause.** The report only added files.

**Fix.** Once the new report is written, the files in `protocols/` that are named for a key and are not in it are removed.

**Test.** `tests/fleet/answers/test_command.py::test_a_report_keeps_no_protocol_of_an_earlier_one`.

**Cost.** None.
