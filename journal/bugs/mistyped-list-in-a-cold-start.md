# A list that was mistyped in one cold start bars the next

Status: fixed

Rank 2. Found by the testing of the fix for [left folders](left-folders-and-an-old-disk.md), which brought it in. 0.6.0 is not affected.

**How it showed.** In one cold start, replica 3's list has a typo in the address of 5, and the ledger runs. All stop, and start with the right list.
Five current disks, none of which ever had another address, start nothing: "The list has an earlier address for replica 5".

**Promise.** "Three or more replicas restarted: Start all five", in [recovery](../../docs/recovery.md).

**Cause.** A cold start's candidate and voters call `places.save(unsure=...)` without `unfound`. So the right address is saved as left, though nothing has answered at the wrong one.

**Script.** `journal/bugs/scripts/places2/mistyped_list_in_a_cold_start.py` at 3b2959cd.

**Fix.** `Places` itself keeps track of who has answered, so every save tests it. Two swapped addresses had the same effect, since both answer. So an address is not left while its replica says that it is still there.

**Tests.** `tests/ledger/membership/test_left_addresses.py`, and `testbed/ledger/wandering.py` with a planted error.
