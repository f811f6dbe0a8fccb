# Copying an open folder drops its lock

Status: fixed

Rank 2. Found by a search for the faults that other projects have reported.

**How it showed.** A program copied its controller's folder, and a second controller was later started on it by mistake. Five accepted
broadcasts were lost.

**Cause.** The only lock was SQLite's, which a process loses when it closes any descriptor of the file. The second start began a new round
of the redo file.

**Fix.** A controller holds `flock` on the folder before it touches any file.

**Test.** In `tests/controller/test_damage.py` at b61f0fd: `test_a_copy_of_an_open_folder_does_not_unlock_it`.
