# Damaged files leave no room for a new history

Status: fixed

Rank 2. Found by the testing of controllers' streams on slow links and small disks, on ad3b774f.

**How it showed.** After one damaged byte on a full disk, the member died at every start.

**Cause.** Nothing ever deleted the files in `damaged-TIME`.

**Fix.** They are deleted, the oldest first, while the disk has under 64 MiB free. No start reads them.

**Test.** `test_damaged_files_give_up_their_room_on_a_full_disk` in `tests/controller/runtime/test_disk.py`.
