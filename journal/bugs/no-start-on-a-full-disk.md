# A member cannot start on a disk that another program has filled

Status: open

Found by the mending of [the damaged files that left no room](damage-leaves-no-room.md).

**How it showed.** The folder does not open, and the error says that the database or disk is full. The test stands in for the disk with a limit on SQLite's pages.

**Cause.** A start first moves the redo file's rows into the database, which must grow. The 32 MiB that a member leaves free for that are open to any other program.

**Fix left to try.** Hold that reserve in a file, and give it up at a start.

**Test.** `test_a_folder_opens_on_a_disk_that_another_program_has_filled` in `tests/controller/runtime/test_open_bugs.py` is expected to fail.
