# Two more slips in one list bar the next cold start, though the list is right again

Status: fixed

Rank 2. Found by the testing of the fix for [a mistyped list](mistyped-list-in-a-cold-start.md), which does not cover them. 2488c30d has both.

**How it showed.** For one run, one replica's list is wrong in one of these ways, and the ledger runs:

- Replica 3 has 4 and 5 swapped, and disk 5 is empty at that start.
- Replica 5 has its own address as a name, where the others have the IP address.

All stop, and start with the right list. Five disks with data, none of which ever had another address, start nothing: "The list has an earlier address for replica 5".

**Promise.** "Three or more replicas restarted: Start all five", in [recovery](../../docs/recovery.md).

**Cause.** `Places._found` is `None` for a replica whose disk is empty, and always for the replica itself. `_next` takes that for an answer from another address, and saves the right one as left.
The other four disks do not overrule it, since they have not left the wrong address.

**Script.** `journal/bugs/scripts/places3/slips_tour.py swapped_beside_an_empty_disk` at 3b2959cd and `own_address_as_a_name`.

**Fix.** A report names the sender's own address, also if its disk is empty. A replica never concludes from its own list that it has left an address, and learns that from the others.

**Tests.** `test_nor_do_two_addresses_that_were_swapped_beside_an_empty_disk` and the next in `tests/ledger/membership/test_left_addresses.py`.
