# One failed sync while a snapshot was installed kept a replica out for ever

Status: fixed

Rank 1. Found by the testing of the cluster under faults, on release 0.4.0.

**How it showed.** It downloaded the snapshot again in each of 132 lives, and failed on a lock.

**Cause.** Nobody closed the new table if the switch to it failed.

**Fix.** `Volume.install` closes it. The process owns the volume, so a life that fails to start leaks none. A failed sync while the folder is made is
tried again.

**Tests.**

- `test_a_replacement_rejoins_after_one_failed_sync` in [test_rejoining.py](../../tests/ledger/storage/test_rejoining.py)
