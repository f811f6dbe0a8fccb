# A check that filled its shards waited for a drained worker for ever

Status: fixed

Rank 2. Found by the testing under load, on release 0.6.0.

**How it showed.** It said that it needed three workers, of which one was drained.

**Cause.** Drained workers counted as hosts, but were never lent.

**Fix.** They count as absent.

**Test.** `test_it_does_not_count_for_the_lead_and_is_awaited_as_a_host_no_longer_than_an_absent_one` in `tests/coordinator/sharing/test_draining.py`.
