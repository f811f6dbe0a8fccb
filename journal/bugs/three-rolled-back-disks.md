# Old folders that made three bad disks lost saved records in silence

Status: fixed where the folder's parent outlasts the rollback, and open where only the rest of the machine does. No fix exists for images of whole machines

Rank 1. Found by the review of [the ledger's limits](names-runs-and-seats.md).

**How it showed.** Three replicas save records while two are down. Two of the three lose their disks, and the third gets an older copy of its own folder. All five started, and answered without those records. Three folders that were rolled back together did the same. Both are beyond the two losses that the ledger tolerates, but it should wait and say why.

**Cause.** All that a replica knew at its start was in its folder, so no replica could tell that the records had existed.

**Fix.** Before a replica acknowledges an entry, it notes where its log ends in a *milestone*, the file `.FOLDER.reached` beside its folder. A folder whose log ends before its milestone counts as a disk without data until it has caught up, and a cold start needs three with data. Its log still counts for what it holds. So the note can only make the ledger wait, and losing it changes nothing.

| Option | Why not |
|---|---|
| Count every folder that is seen to be a copy as lost | A current copy looks like an old one, and moving folders by copying them is allowed |
| Keep the note with the credentials | The example units make that folder read-only, and operators copy it between machines |
| Keep it in `/dev/shm` | It would not outlast a reboot, and notes there piled up before |

**Cost.** One small unsynced write for each sync of the log. Whoever puts back three or more older folders on purpose must now delete their milestones.

**Test.** `test_old_folders_that_make_three_bad_disks_never_deny_a_saved_record` in [test_open_disk_bugs.py](../../tests/ledger/storage/test_open_disk_bugs.py). The simulator's `decay` marks some of its old disks as known.

## If the milestone goes back too

That is so after the image of a whole machine, or a copy of the folder's parent, is put back. Any other place for the note only moves this line, since an image of the machine takes in all of them. Take two runs.

- **A.** Replicas 4 and 5 stop at time t. Then 1, 2 and 3 lose power, and all five start again. Nothing is bad.
- **B.** Replicas 4 and 5 stop at t, and images of the machines 1, 2 and 3 are taken. Those three go on and acknowledge a record, as they must beside two stopped replicas. Then they are put back to their images, and all five start.

Every byte on all five machines is the same in both, and clocks may show anything. The ledger must start by itself in A, so it starts in B, and answers without the record. For one image beside two lost disks, let 1 and 2 come back empty in both runs: A is then within the two losses, so it must start too.

Only a witness that is not rolled back can tell the runs apart. A client that saw the record is one, but the ledger cannot wait for clients that may never come, so it could object only after it had answered others. Otherwise it takes a sixth machine, or a counter in hardware.

## Review

An independent review found that the argument holds only for images of whole machines, since runs A and B must agree in every byte. A snapshot of a data volume takes the milestone back while the rest of the machine stays current. With the example units, that is any copy of `/var/lib/rbfoundry`. A second note on another file system would notice it, so that case is open, and `test_a_volume_that_is_rolled_back_beside_two_lost_disks_never_denies_a_saved_record` is expected to fail. The argument also leaves room for a coordinator or worker that ran throughout to object. That would prevent no loss, but it would end the silence.
