# One old disk bars a cold start after a replica has gone back to its address

Status: fixed

Rank 2. Found by the testing of the fix for [left folders](left-folders-and-an-old-disk.md).

**How it showed.** Replica 1 goes to a spare address by a change of the list, and comes back by restarts in turn. All five are current. After a stop, disk 4 is put back from an image of the time away.
The ledger does not start: "The list has an earlier address for replica 1 ... Start the ledger with its last list", which is the list in use. It starts if 4 is empty, or if the way back was a `move`.

**Promise.** "One or two disks are lost, corrupt or old copies: Start the replicas", in [recovery](../../docs/recovery.md).

**Cause.** `disks_in_place` heeds `returned` from any disk, even if three with later logs are sure of that address.

**Script.** `journal/bugs/scripts/places2/returns_tour.py list_and_rolling_restart` at 3b2959cd.

**Fix.** Reports and votes carry the disk's places. A disk is overruled about a return by one that is no earlier, has the replica in place, and knows that it has left the address which the first disk holds.

**What was rejected.** Heeding only the latest logs is simpler, but the one left folder that knows of a change may have stopped before it got an entry of the new view.

**Tests.** `tests/ledger/membership/test_left_addresses.py`, and `testbed/ledger/wandering.py` with a planted error.
