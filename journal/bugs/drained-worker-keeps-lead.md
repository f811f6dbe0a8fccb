# Drained workers kept a cut-off coordinator in the lead

Status: fixed

Rank 2. Found by the testing under load, on release 0.6.0.

**How it showed.** The only working worker reached just the standby, which never took over.

**Cause.** Drained workers counted as working for the active coordinator.

**Fix.** They count for neither coordinator.

**Test.** `test_it_does_not_count_for_the_lead_and_is_awaited_as_a_host_no_longer_than_an_absent_one` in `tests/coordinator/sharing/test_draining.py`.
