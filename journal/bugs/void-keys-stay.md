# The keys of a sealed epoch stay in the data folder

Status: fixed

Rank 3. Found by the testing of the core, from a lead.

**How it showed.** After the seal and a restart, a member's old pair keys could be read from `history.db-redo`
(`journal/bugs/scripts/core/void_keys_stay.py` at b61f0fd).

**Cause.** Old records stayed in the redo file until later ones happened to overwrite them.

**Fix.** The row that holds keys never enters the redo file. Its old value is overwritten in the database, whose log is then emptied.
Converting a folder wipes the redo file.

**Cost.** A commit that changes the epochs waits for the database. What the file system or the drive keeps of overwritten blocks is out of
reach.

**Test.** In `tests/controller/test_damage.py` at b61f0fd: `test_keys_that_are_void_leave_every_file_of_the_folder`.
