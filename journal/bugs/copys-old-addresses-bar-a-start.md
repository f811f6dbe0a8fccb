# One folder of a copy bars a cold start with its old addresses

Status: the skipping of views is undone. Still open for a copy that has had more elections than the original, as part of [that bug](started-copy-outvotes-the-original.md)

Rank 2. Found by the testing of the fix for copies that were started (`ledger/forks.py`), which brought it in. 2488c30d is not affected.

**How it showed.** A copy of the five folders is started once with `up`. In the original, replicas 1, 2 and 3 go to new addresses by changes of the list, one at a time, and all five are current.
One folder of the copy then replaces a lost disk. Four current disks start nothing: "The disk at replica 1 is an old copy ... The address of replicas 1, 2, 3 has changed with no move".

**Promise.** "One or two disks are lost, corrupt or old copies: Start the replicas", in [recovery](../../docs/recovery.md).

**Cause.** The skipped views make the copy's log the latest, so it alone says who is relisted. `require_saved_entries` is reached only once `disks_in_place` allows a start, so the disk is never set aside.

**Script.** `journal/bugs/scripts/places3/copies_tour.py lists_have_changed` at 3b2959cd.
