# A repeated withdrawal listed no checks

Status: fixed

Rank 1. Found by the testing of clients and access.

**How it showed.** After a lost reply, `withdraw` said that no answer had relied on the build.

**Cause.** Queueing a check again erased the builds that had decided it.

**Fix.** The table `relied` keeps them.

**Test.** `tests/catalog/test_withdrawals.py::test_a_repeated_withdrawal_still_lists_the_checks`.

**Cost.** A new table, in ledger format 5. Checks that 0.4.0 had already queued again are only in its alarm.
