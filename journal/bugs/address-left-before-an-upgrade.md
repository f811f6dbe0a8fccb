# An address that was left under 0.6.0 lets three left folders start a rival ledger beside an old disk

Status: fixed

Rank 1. Found by the testing of the fix for [refilled disks](refilled-disks-forget-left-addresses.md). 2488c30d has it too.

**How it showed.** Under 0.6.0, replica 1 goes to a new machine by a change of the list. The cluster is upgraded, and later 2 and 3 go to new machines. All five are current after each step.
Then 4 is put back from an early image, 5 is empty, and both start with the first list, as do the three old machines, all on the new release. They start a ledger, and a saved request gives 404. They start none if 1 left after the upgrade.

**Promise.** A saved record is safe while lost, empty, corrupt and old disks total at most two.

**Cause.** 0.6.0 keeps no places, so no disk has the first address in `Place.left`. Folders 2 and 3 find replica 1 relisted but not returned, and they and the image make three.

**Script.** `journal/bugs/scripts/places3/rivals_tour.py left_before_an_upgrade` at 3b2959cd, with `RBF_OLD` naming 0.6.0.

**Fix.** A folder with data but no saved addresses counts as returned, if the latest logs last knew its replica elsewhere.

**Cost.** A replica that gets a new address and such an old folder in one stop needs `ledger move`.

**Test.** `test_a_left_folder_of_a_release_that_kept_no_addresses_starts_no_rival` in `tests/ledger/membership/test_left_addresses.py`.
