# After two moves, one foreign disk stops a cold start for good

Status: open

Rank 2. Found by a random walk of operators' steps, in the testing of the ledger.

**Promise.** Another ledger's disk is set aside and filled again. A process that is started with the old list still finds all five.

**How it shows.** `scripts/operator7/stray_disk_misses_moves.py`. Replicas 1 and 2 have moved. All five restart, replica 3 on its folder from before a restore and with the old list.
It is never set aside, so the four sound disks never start. Status says to check the links. One move and one empty disk do the same.

**Cause.** A replica with a disk takes no other ledger's moves (net/directory.py), so it reaches only two of the four, and it takes three reports to set a disk aside. A cold start needs its vote.
