# Certificates ran out with no warning

Status: fixed

Rank 3. Found by the review of the project's own records, on release 0.4.0.

**How it showed.** Roles lost each other, with only errors in their logs.

**Cause.** Nothing looked at the date while they ran.

**Fix.** `status` warns in the last 90 days. Renewal still restarts every role.

**Tests.**

- `test_status_warns_before_the_certificates_run_out` in [test_attesting.py](../../tests/ledger/membership/test_attesting.py)
