# One old folder that holds no addresses bars a cold start at a new address

Status: fixed in 0.8.0 by [the three rules of identity](../ledger/ledger-identity.md). The rest of this note is about the earlier design

Rank 3. Found by the testing of the fixes for left addresses. It is new with b7e0ee64, and 2488c30d starts in both ways below.

**How it showed.** The ledger is stopped, and replica 5's machine is replaced by one with a new address, which goes into every list. Its folder comes from an image that was taken before the upgrade from 0.6.0,
or is the folder as `format` made it. The other four disks are current and have kept their addresses. Nothing starts, and `status` says:
"The list has an earlier address for replica 5, so these folders may have been left behind. Start the ledger with its last list and folders." Replica 5 has never had that address.
With an empty folder at replica 5 the ledger starts. `ledger move 5` with the new address also starts it, and nothing is lost.

**Promise.** "The ledger starts only if three disks with data have kept their addresses, and no replica is back at an earlier one", and "One or two disks are lost, corrupt or old copies: Start the replicas", in [recovery](../../docs/recovery.md).

**Cause.** The last line of `returned_in` in `ledger/places.py` takes every relisted replica whose disk has data and no addresses for one that has returned, however many current disks are in place. `health.py` has one message for both cases.

**Script.** `journal/bugs/scripts/last/unused_folders_tour.py image_from_before_the_upgrade` at 3b2959cd, or `folder_as_formatted`.

**Why it is open.** Letting four disks in place overrule that folder would let [two old images start a rival](address-left-before-an-upgrade.md) beside left folders. That was only reasoned.

**Test.** `test_a_folder_without_addresses_at_a_new_one_bars_no_start_of_four_current_disks`, expected to fail.
