# An open audit counted the ranges of a re-checker that had been withdrawn

Status: fixed

Rank 1. Found by a reading of the fixes for requests. Its test found the second fault.

**How it showed.** An engineer's audit ended with "all holds", though only the withdrawn build had looked at its first verdicts.
The idle workers' audit did begin again, and then stood at 0 for good if a worker was midway in a range.

**Cause.** A withdrawal reset only the idle workers' audit. The range was cut again under the same id, so its worker went on from where it was, and nobody did its start.

**Fix.** A withdrawal resets every open audit, and a range's id includes the number of withdrawals. An audit that has ended stays a record of its time.

**Test.** `test_an_open_audit_does_again_what_a_withdrawn_rechecker_did` in tests/coordinator/faults/test_audits_and_cancels.py.

**Cost.** An audit that is open during a withdrawal does all its work again.
