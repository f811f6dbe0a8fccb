# A folder of a copy outvotes the original if only two disks hold what it lacks

Status: fixed in 0.8.0 by [the three rules of identity](../ledger/ledger-identity.md). The rest of this note is about the earlier design

Rank 1. Found by the testing of the fix for copies that were started (`ledger/forks.py`).

**How it showed.** A snapshot of the five folders is started once with `up`, while the original goes on and saves a request. Then all five start, in one of two ways:

- Replica 5 has been down since before the copy. Disk 3 is empty, and disk 4 is the copy's. 2488c30d keeps the record here, since the original has had more elections.
- Replicas 4 and 5 have been down since before the copy. Disk 3 is the copy's, and is the only bad one. 2488c30d loses the record too.

The copy's disk leads, the sound disks 1 and 2 are set aside, and the request gives 404.

**Promise.** A saved record is safe while lost, empty, corrupt and old disks total at most two.

**Cause.** The skipped views make the copy's log the latest. `require_saved_entries` wants three disks to object, but a saved entry may be left on only one, and a replica that was down has nothing to object with.

**Script.** `journal/bugs/scripts/places3/copies_tour.py one_was_down` at 3b2959cd and `two_were_down`.
