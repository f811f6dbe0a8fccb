# A disk error, or making room, while a replica caught up stopped a ledger that had lost two machines

Status: fixed

Rank 2. Found by a test on real processes of the fix for [a replica without room for a copy](no-room-for-a-copy.md).

**How it showed.** A replica started after a long absence, and waited for room to copy the leader's state. Two other followers were lost. It then deleted
its own state to make room, or one write of the copy failed. It went back to `recovering`, and the ledger had no quorum. Nothing was lost.

**Cause.** `Machine.resume` went on only with a life that had recovered. One that was catching up became a new life, which needs three recovered others.

**Fix.** A life that is catching up goes on too, also on a disk that has never been filled. The disk must pass the same test: the same identity, a view
as high, every entry that the life had synced, and not blank unless it was.

**Why it is safe.**

- All that such a life has earned is its view, which is in `meta`, and its claim, which the process remembers. Both are kept.
- It is still catching up, so it neither votes outside a cold start nor counts toward a commit.
- It takes a new target from an append that names it. The leader knew of this life by then, so that target covers what earlier lives acknowledged.
- Its own acknowledgements count once it has recovered. The disk still holds those entries, or it was emptied for a snapshot that shows them saved on three others.

**Tests.**

- In [test_rejoining.py](../../tests/ledger/storage/test_rejoining.py): `test_a_life_that_is_catching_up_goes_on_and_recovers_from_its_leader_alone` and
  `test_a_life_that_is_catching_up_ends_if_its_disk_has_lost_something`
- The seeds with disk errors and emptied disks in [test_simulation.py](../../tests/ledger/replication/test_simulation.py) must reach this path. 6,000 further seeds passed, and reached it 10,953 times
- The model has the same rule, but needs two restarts to reach it. `python -m benchmarks.ledger.model 2,2,0,0,1` holds in 10,446,702 states
- `journal/bugs/scripts/foundry5/making_room_while_catching_up.py` at 3b2959cd, with and without `--disk-error`, has it on a real small disk

**Cost.** None in format, protocol or speed.
