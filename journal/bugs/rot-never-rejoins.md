# A replica with a rotten table never rejoined

Status: fixed

Rank 1. Found by the testing of the cluster under faults, on release 0.4.0.

It is the same bug as [replica-never-rejoins-after-scan-error](replica-never-rejoins-after-scan-error.md), which has the cause and the fix.

**Test.** `test_a_table_opens_again_while_the_error_that_closed_it_is_alive` in [test_rejoining.py](../../tests/ledger/storage/test_rejoining.py)
