# Under a large backlog the coordinators deposed each other for ever

Status: fixed

Rank 2. Found by the check of clients' records, on release 0.6.0.

**How it showed.** The lead changed every 10 s, and no worker got an order.

**Cause.** Workers that waited for a coordinator to read the open work counted as cut off from it.

**Fix.** It tells the ledger that it is reading. It is also no longer sent offered texts.

**Test.** `test_a_coordinator_is_not_deposed_for_the_workers_that_wait_while_it_reads` in `tests/coordinator/sharing/test_backlogs.py`.
