# Reads stop after a change of leader on full disks that copy on write

Status: open. Where the logs differ, a fix would cost every write a round trip

Rank 2. Found by the review of [the ledger's limits](names-runs-and-seats.md).

**How it showed.** Five replicas with equal logs have disks that refuse every write, as a full Btrfs or ZFS does. Once the leader is killed, no read is answered until there is room.

**Cause.** An election and a new leader's first entry must be saved, and such disks keep no room that was set aside.

## With writes of one round trip, some reads must wait

Suppose that a write is acknowledged once three disks hold it, that reads are linearizable, and that any two machines may be lost. The leader, 1, logs a write w and sends it on. Then all disks refuse every write, and 1 and 2 fall silent. Replica 3 holds w, and 4 and 5 do not. A client reads what w changes.

- **The answer leaves w out.** In a run where 2 also synced w, w was acknowledged, and 3, 4 and 5 see the same. So the answer is stale.
- **The answer shows w.** In a run where 2 did not sync it, w is on the disks of 1 and 3 alone, and the read can add it to no other. Then 1 and 3 are lost for good, the other three lose power, and room is freed. With two empty replacements the ledger must start, and no disk holds w. So a record that was read is taken back, with two machines lost.

So the read must wait. This holds for a protocol that elects without a disk too, since the second run takes all memory away. Disks fill while writes are under way, so such logs are the expected case: the coordinator alone writes seven times a second.

## Where the logs are equal, a fix exists and is not built

Three recovered replicas whose logs end in the same entry, of the view that all three have promised, could answer from that entry with no election. It is saved, and no later one can be. That needs a second way to read, beside the leader's. It also needs a replica that serves from a folder which it cannot write. Today its first failed write closes the folder, and on such a disk even the note in `floor` fails. An error in either would give wrong answers, where the wait gives none.

**Test.** `test_equal_logs_are_read_after_a_change_of_leader_on_full_disks_that_copy_on_write` in [test_open_disk_bugs.py](../../tests/ledger/storage/test_open_disk_bugs.py) is expected to fail.

## Review

An independent review refuted, by reasoning, the claim that no protocol answers every such read. The proof assumes that a write is acknowledged as soon as three disks hold it. Instead, let a write be acknowledged or shown only once three replicas also know, in memory, that three disks hold it. Any three replicas that have kept their memory then include one that knows of every such write. They can share their highest commit in memory and answer from it, with no election and no write. In both runs above none of them knows that w is committed, so w was never acknowledged, and the answer safely leaves it out. This costs every write a further round trip but no sync, and needs the second way to read as well. It is not built.
