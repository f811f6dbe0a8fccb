# A replica without room for a second copy never filled, and did not say why

Status: partly fixed

Rank 2. Found by the review of the project's own records, on release 0.4.0.

**How it showed.** After a disk is set aside or upgraded, the copy could fill the disk and end the life, again and again.

**Cause.** The size of the snapshot was not compared with the free space.

**Fix.** The replica waits for room before it copies, and `status` says how much it needs. It goes on by itself once there is some.

**Tests.**

- `test_a_replica_without_room_for_a_copy_says_so_and_goes_on_once_it_has` in [test_rejoining.py](../../tests/ledger/test_rejoining.py)
- `test_a_replica_whose_own_state_takes_the_room_for_a_copy_is_filled`, in the same file, is expected to fail

**Costs and choices.** The room is still needed. The old state may be the only good one, so nothing deletes it. A replica that dropped its state to make
room would be an empty disk until the copy was whole, which is a third bad one if two machines are lost meanwhile.
