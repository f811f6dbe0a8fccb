# After two moves, one foreign disk stops a cold start for good

Status: fixed

Rank 2. Found by a random walk of operators' steps, in the testing of the ledger.

**Promise.** Another ledger's disk is set aside and filled again. A process that is started with the old list still finds all five.

**How it shows.** `journal/bugs/scripts/operator7/stray_disk_misses_moves.py` at 3b2959cd. Replicas 1 and 2 have moved. All five restart, replica 3 on its folder from before a restore and with the old list.
It is never set aside, so the four sound disks never start. Status says to check the links. One move and one empty disk do the same.

**Cause.** A replica with a disk takes no other ledger's moves (net/directory.py), so it reaches only two of the four, and it takes three reports to set a disk aside. A cold start needs its vote.

**Fix.** A replica whose list stands for another ledger follows that ledger's moves, without saving them, until three replicas have set its disk aside.

**What remains.** A stray that is the younger of the two does not yield to fewer than three listed addresses, since a restored replica beside old machines sees the same. Status then names the folder, and says to move it away.

**Tests.** `test_an_earlier_folder_does_not_stop_a_cold_start_after_two_moves` in `tests/ledger/membership/test_old_machines.py`. Without the fix, 14 of 100 seeds of `testbed/ledger/operations.py` fail.
