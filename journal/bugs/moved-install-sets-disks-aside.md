# Healthy replicas set their disks aside when the installation was moved

Status: fixed

Rank 1. Found by the testing of the operator's tools, on release 0.4.0.

**How it showed.** After the installation was moved, a backup made three replicas set their disks aside, and the daily scrub all five. Each then made
another folder every second.

**Cause.** Every opening of a table read a file of the package, and its absence counted as damage.

**Fix.** The file is read once, at import. Errors that name a passing cause, such as a lack of descriptors or of permission, are no damage. A disk
that fails again before it is filled is only emptied, and an interrupted move goes on into the same folder. A failed import stops the replica, where
it would have rejected a command there alone.

**Tests.**

- `test_a_folder_opens_after_the_installation_has_been_removed` in [test_rejoining.py](../../tests/ledger/storage/test_rejoining.py)
- `test_a_file_that_cannot_be_read_just_now_is_no_damage` in [test_rejoining.py](../../tests/ledger/storage/test_rejoining.py)
- `test_a_disk_that_fails_again_before_it_is_filled_leaves_no_second_folder` in [test_rejoining.py](../../tests/ledger/storage/test_rejoining.py)
- `test_a_disk_whose_setting_aside_was_interrupted_ends_up_in_one_folder` in [test_rejoining.py](../../tests/ledger/storage/test_rejoining.py)
