# A member cannot start on a disk that another program has filled

Status: fixed

Found by the mending of [the damaged files that left no room](damage-leaves-no-room.md).

**How it showed.** The folder does not open, and the error says that the database or disk is full. The test stands in for the disk with a limit on SQLite's pages.

**Cause.** A start first moves the redo file's rows into the database, which must grow. The 32 MiB that a member leaves free for that are open to any other program.

**Fix.** A file holds 8 MiB back, and a start deletes it if less than that is free. It is made again once 64 MiB are free. A program that goes on writing may still take that room before the member does.

**Test.** `tests/controller/runtime/test_full_disk.py`.
