# Status advised a restore while three replicas only rested

Status: fixed

Rank 2. Found while trying [retired folders](retired-folders-start-a-rival.md) on real processes.

**How it showed.** It said that only 2 of 5 disks may hold data, and that the three had no space left. The ledger resumed by itself 10 s later.

**Cause.** A replica whose number had been claimed by another process reported an empty disk.

**Fix.** It reports what its disk held, as one with a disk fault does.

**Tests.** `tests/ledger/membership/test_superseded.py`.
