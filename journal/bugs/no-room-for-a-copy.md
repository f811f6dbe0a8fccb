# A replica without room for a second copy never filled, and did not say why

Status: fixed. Room that is taken by data which must be kept is a limit

Rank 2. Found by the review of the project's own records, on release 0.4.0.

**How it showed.** After a disk is set aside or upgraded, the copy could fill the disk and end the life, again and again.

**Cause.** The size of the snapshot was not compared with the free space.

**Fix.** The replica waits for room before it copies, and `status` says how much it needs. It goes on by itself once there is some.

If the copy would fit in the place of its own state and log, it deletes those. That was first thought to make it a third bad disk. It does not, if the snapshot
ends in an entry of the current view that is beyond its log: three other replicas have synced that entry, and so everything that is saved. It keeps its
promised view, and is then a replica that has missed everything. A waiting replica asks for a new snapshot every 5 s while only that condition is lacking.

At first, emptying began a new life, which needs three recovered others. A second reader showed on real processes that with two machines lost this stopped the
ledger until an operator attested. The life now goes on, and its leader forgets what it had synced.

**What remains.** In two cases the room is taken by what may be the only copy of something, so the replica still waits for an operator.

| The room is taken by | Why it stays |
|---|---|
| A folder that was set aside | The manual promises that nothing deletes one. After a wrong attestation it alone holds the lost records |
| Its own state, while fewer than three others have saved more, as when three replicas lack room in an upgrade | It is one of the three disks that hold the last saved entry. Deleting it would leave two, and two may be lost |

**Tests.**

- In [test_rejoining.py](../../tests/ledger/storage/test_rejoining.py): `test_a_replica_without_room_for_a_copy_says_so_and_goes_on_once_it_has`,
  `test_a_replica_whose_own_state_takes_the_room_for_a_copy_is_filled`, `test_a_folder_that_is_being_emptied_opens_as_it_was_or_as_one_that_missed_all` and
  `test_an_emptied_folder_is_not_restored_as_an_empty_ledger`
- In the same file: `test_a_replica_that_makes_room_goes_on_though_two_machines_are_lost_meanwhile` and `test_a_leader_starts_again_with_a_follower_that_has_emptied_its_disk`
- `test_seeds_pass_with_replicas_that_empty_themselves_to_make_room` in [test_simulation.py](../../tests/ledger/replication/test_simulation.py), with a planted error beside it
- `test_a_replica_whose_set_aside_folder_takes_the_room_for_a_copy_is_filled`, in test_rejoining.py, was expected to fail
- `journal/bugs/scripts/operator/own_state_takes_the_room.py` at 3b2959cd has it on a real small disk

**Costs.** If three disks are lost while such a copy is under way, the emptied folder is no longer an old copy to restore from.

## In 0.6.0

Both cases are limits: two things that must both exist do not fit, and only an operator can add room. A disk that was set aside only for damage could be deleted safely once three others have saved more, but the
manual promises that none is, and that would not help a fenced one. The expected failure stays, beside `test_a_set_aside_folder_that_takes_the_room_for_a_copy_is_kept_until_it_is_moved`.

That expected failure was later removed. It could pass only by deleting the folder, which the test beside it forbids. Nor does the reason in `reason.txt` show that deleting is safe: a disk whose `meta` fails its checksum
may also be one that a wrong attestation fenced, or another ledger's.

## Damaged folders

A set-aside folder's state and log now give way to the copy if its `meta` is readable and names the present ledger and era, and it was not set aside for differing from the leader. Such a disk is neither fenced nor foreign, and no restore would take it.
Its reason stays, so status goes on warning. The cost is that the damaged files cannot be examined. The tests are `test_a_replica_whose_damaged_folder_takes_the_room_for_a_copy_is_filled` and the one after it.
