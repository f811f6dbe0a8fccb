# The crashes of a check whose id was `audit` were never counted

Status: fixed

Rank 3. Found by a reading of the fixes to jobs.

**How it showed.** Such a check that crashed was handed out again at once, without end.

**Cause.** Its id was taken for that of a range of an audit that had ended, so its history was dropped in each plan.

**Fix.** Only an id that goes on after `audit/` names a range.

**Tests.**

- `test_the_crashes_of_a_check_that_is_called_audit_are_counted` in [test_slow_proofs.py](../../tests/coordinator/sizes/test_slow_proofs.py)
