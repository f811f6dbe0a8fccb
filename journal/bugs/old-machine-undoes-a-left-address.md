# An old machine that answers makes two disks forget that it was left, and the three start a rival ledger

Status: fixed

Rank 1. Found by the testing of the fix for [refilled disks](refilled-disks-forget-left-addresses.md). 2488c30d has it too.

**How it showed.** Replica 1 goes to a new machine by a change of the list. Its old machine is later up for ten seconds, while 2 and 3 restart on the first list. After the next stop 2 and 3 go to new machines, and all five are current.
Then 4 and 5 are empty, and start with the first list, as do the three old machines. They start a ledger, and a saved request gives 404. They start none if the old machine was down during those restarts.

**Promise.** A saved record is safe while lost, empty, corrupt and old disks total at most two.

**Cause.** Any answer puts a replica in `Places._found`, even one from a replaced process that never recovers. `_next` then saves the list's address as sure, and drops it from `left`, though the leader says that it was left.
So folders 2 and 3 find replica 1 in place, although the ledger has not run with it there since.

**Script.** `journal/bugs/scripts/places3/rivals_tour.py old_machine_answers` at 3b2959cd.

**Fix.** At a left address, a replica counts as found only once it reports that it is past recovering, for which three others must answer it there.

**Test.** `test_a_process_at_a_left_address_is_back_only_once_three_others_have_taken_it_in` in `tests/ledger/membership/test_left_addresses.py`.
