# A file named `damaged-TIME.tgz` keeps a member on a tight disk from starting

Status: fixed

Rank 3. Found by an independent test of the rules for liars, slow links and small disks, on real processes.

**How it showed.** The member exited with "Not a directory".

**Cause.** Whatever had such a name was taken for a folder of damaged files.

**Fix.** Files and symbolic links are left alone.

**Test.** `test_damaged_files_that_were_packed_or_moved_are_left_alone` in `tests/controller/runtime/test_disk.py`.
