# One folder of a copy that has dropped the start of its log overwrites four sound disks

Status: the skipping of views is undone. Still open for a copy that has had more elections than the original, as part of [that bug](started-copy-outvotes-the-original.md)

Rank 1. Found by the testing of the fix for copies that were started (`ledger/forks.py`), which makes it worse. 2488c30d keeps the record in this case, since its copy has the earlier view.

**How it showed.** The five stopped folders are copied. The copy is started once with `up`, and takes about 50 MB of checks. The original goes on through four changes of leader, and saves a request.
One folder of the copy then replaces a lost disk, and all five start. The request gives 404. `status` shows five current replicas, and no disk is set aside, so no copy of the record is left.

**Promise.** A saved record is safe while lost, empty, corrupt and old disks total at most two.

**Cause.** The skipped views make the copy's log the latest, however long the original has run. `require_saved_entries` takes an entry below the log's base for one that it holds, so the copy's disk leads. The other four are behind its base, and replace their states with its snapshot.

**Script.** `journal/bugs/scripts/places3/copies_tour.py the_copy_was_busy` at 3b2959cd.
