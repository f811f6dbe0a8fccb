# Status named a stale survivor to restore from

Status: fixed

Rank 1. Found by the testing of the operator's tools.

**How it showed.** With three disks lost and one survivor stopped, the ledger that was restored as advised had 1 of 10 requests.

**Cause.** The latest log was chosen among the running replicas alone.

**Fix.** While a disk is unread, status names it and advises no restore. Nor does it advise deleting a set-aside folder of another ledger.

**Tests.** `test_status_advises_no_restore_while_a_disk_that_may_hold_more_is_unread` in `tests/ledger/membership/test_old_machines.py`.
