# Left folders that were once filled again start a rival ledger beside an old disk

Status: fixed

Rank 1. Found by the testing of the fix for [left folders](left-folders-and-an-old-disk.md).

**How it showed.** Replica 1 goes to a new machine by a change of the list. Disks 2 and 3 are later lost and filled again, and later still go to new machines. All five are current after each step.
Then 4 is put back from an early image, 5 is empty, and both start with the first list, as do the three old machines. They start a ledger, and a saved request gives 404. They start none if 2 and 3 were never lost.

**Promise.** A saved record is safe while lost, empty, corrupt and old disks total at most two.

**Cause.** Only a disk that saw a change has it in `Place.left`. One that is filled again saves the present list with nothing left, so it later finds replica 1 relisted but not returned, and 2, 3 and the image make three.

**Script.** `journal/bugs/scripts/places2/refilled_disks_forget_left_addresses.py` at 3b2959cd.

**Fix.** A leader's entries and heartbeats, a follower's acknowledgements and a candidate's request for votes carry the places on the sender's disk. A disk saves the left addresses among them before it counts again. That covers a disk that is put back from an image too.

**What failed.** At first a disk learned only addresses that had been left. One that was filled while the list already had the new address, but before anything ran there, never learned the old one (1 of 1,500 seeds). It now takes that too. While only leaders told, one that knew less than a follower could still lose an address, which gave a rival ledger in 1 of 800 seeds.

**Cost.** About 150 bytes in each message between the leader and a follower.

**Tests.** `tests/ledger/membership/test_left_addresses.py`, and `testbed/ledger/wandering.py` with a planted error.
