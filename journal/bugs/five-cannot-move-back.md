# Five replicas could not go back to the addresses that they had left

**Found by** an independent test of the ledger's storage, with `storage/five_cannot_move_back`.

**How it showed.** All five had moved to a second site, and were later started at the first again. Each looked for the others at the second site, and `ledger move` said that no other replica answers.

**Cause.** A list's address that a replica has left is never dialled, since anything may run there. So the first `move` could find no other replica, and it took that for a wrong list.

**Fix.** If the list names left addresses for all the others, `move` goes on, and tells the listed addresses once. All five then know where the first is, and hear of the later moves from it.
Telling the moved replica alone was not enough: the next `move` could hear the old seats from another replica first, and never ask it. `ledger status` names the command for each silent replica whose listed address was left.
Watching left addresses instead would have let a folder that was left behind pass for the replica in `status`.

**Test.** `test_all_five_go_back_to_the_addresses_that_they_left` in `tests/ledger/membership/test_left_addresses.py`.
