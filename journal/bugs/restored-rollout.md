# A rollout's folder that is restored from an old backup writes epochs that controllers refuse

Status: fixed if the key is kept outside the folder, and otherwise a limit

Rank 2. Found by the testing of the clients (script (`journal/bugs/scripts/clients2/restored_rollout.py` at b61f0fd)).

**How it showed.** The backup lacked epoch 2, so the next run wrote another. Controllers refused it and every later one, with an alarm, and ran on. One that
was restarted with those files exited. Nothing wrong was delivered.

**Cause.** The folder is a rollout's only state, and `fleet` has no connection to controllers. A folder that was put back is, byte for byte, one that
never moved on, in which epoch 2 is the right thing to write.

**Fix.** None. A controller cannot accept the other line of epochs either: its broadcasts of the true epoch 2 are signed with keys that the new files do
not name, so new members could not believe them. Files' times of birth would show that the folder is a copy, but not that it is old. Every
folder that was moved, checked out or restored whole would then be refused, with nothing to settle it but the engineer's word. The manual has the step that puts the folder right.

**Test.** `tests/fleet/rollout/test_rollout.py::test_a_folder_that_was_put_back_writes_no_second_epoch_of_one_number`, which was expected to fail until 0.6.0.

Since then a record beside the signing key holds what it has signed, and a restored folder goes on from there ([certificates](../controller/certificates.md)).
