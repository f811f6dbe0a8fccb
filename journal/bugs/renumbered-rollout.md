# Epochs that were numbered anew were taken for the same group

Status: fixed

Rank 2. Found by the testing of epochs.

**How it showed.** A group was rolled out into a fresh folder while one controller was off. That one later took epoch 2 onto its old data, and skipped
broadcasts or fed in the earlier group's. `journal/bugs/scripts/clients/renumbered_rollout.py` at b61f0fd shows it.

**Cause.** Only a name and a larger number tied an epoch to those before it.

**Fix.** A group's file lists its earlier epochs, and a controller refuses one whose list lacks the epoch of its data. The rollout carries that list
on, and blocks a folder that was renamed or renumbered.

**Test.** `tests/controller/test_sealing.py::test_a_folder_with_broadcasts_of_another_line_of_epochs_is_refused`;
`tests/fleet/rollout/test_rollout.py::test_a_folder_that_was_renamed_is_not_continued`.

**Cost.** Such a controller exits with 2 until its data folder is emptied.
