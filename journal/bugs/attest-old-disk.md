# An `attest` that names an old disk loses saved records

Status: fixed. An image of a whole disk is a limit

Rank 1. Found by the review of the project's own records, on release 0.4.0.

**How it showed.** Three replicas save a record. Two of them are lost, the third comes back on an old copy, and the operator attests it with the two
that never had the record.

**Cause.** `attest` took the operator's word, and looked only at the logs of running replicas.

**Fix.** `attest` needs three named disks that nothing shows to be old, and uses all the evidence in reach:

| Evidence | Lasts |
|---|---|
| The view that each other replica had last promised | While the process that heard it runs |
| The last entry that a leader called saved, even to a follower that never got it | The same |
| An entry in any log, which shows that its leader had entered its view | On disk |
| The folder is a copy: `meta` holds the inode and the time of birth of `floor`, which `cp`, `tar` and `rsync` cannot keep | On disk, until the replica recovers |
| An old copy was written into the same files, as `cp -a COPY/. FOLDER` does: the time of change of `seal` has moved, and its mode and owner have not | The same |
| The folder has [never been current](unopened-copy-is-attested.md), though another in reach has | The same |

The last three rows cover the case above when the copy was made of files. An inode alone would not do, since ext4 hands a deleted file's to the next,
but it is all that a file system without times of birth has. Each sign failed by itself. With only the seal, a `chmod -R` (`journal/bugs/scripts/operator2/chmod_makes_a_copy.py` at 3b2959cd)
had the original refused, so a current replica now renews it. With only the birth, a copy in place (`journal/bugs/scripts/foundry3/old_copy_in_place_is_attested.py` at 3b2959cd) was accepted.

**What remains.** An image of the whole disk keeps all those signs, and so do old bytes that are written into only those files that differ. No fix exists for that:

1. In run A, replicas 4 and 5 are cut off, and 1, 2 and 3 save a record. Then 1 and 2 are lost, and 3 reboots on an image from just before the record, in the same view.
2. Run B is the same, but the record is never sent, and 3 reboots on its own disk.

Every byte on the disks and in the memories of 3, 4 and 5 is the same in both runs, so `attest` does the same in both. In B it must go on, since that is its one purpose.
In A it then loses the record. Any further note would have to be written for each entry, to something that survives the reboot, is not in the image and is in reach
afterwards. That is a fourth replica in the quorum, and the ledger could then not save with two stopped. Run A has three bad disks, one more than the ledger promises to survive.

A copy that replaces only the files that differ passes too, if `floor` is not among them. A replica writes that file once it hears that an entry is saved, so it must have
died just after the first writes since the copy. On real processes, a kill straight after one write lost it in 6 of 6 runs. With a second between the two, `attest` refused.
The [second reading](../testing/review-of-changed-tests.md) of a changed test found this. Changing `floor` before each acknowledgement might close it, and was not tried.

If 1 or 2 comes back after all, its disk is set aside and not deleted. `restore` takes that folder, with the record in it.

**Cost.** A current folder that was moved by copying, or that got a `chmod` which changed nothing while its replica was down, cannot be one of the three until its replica has
recovered once. Starting all five, with empty replacements, still works. `meta` has a new field, which earlier builds of format 5 ignore.

**Tests.** In [test_attesting.py](../../tests/ledger/membership/test_attesting.py): `test_a_disk_that_the_others_know_to_be_old_is_refused`,
`test_a_copy_of_a_folder_is_refused_though_nobody_in_reach_knows_better`, `test_logs_that_lack_what_a_replica_was_told_is_saved_are_refused` and
`test_an_entry_in_another_log_shows_that_its_leaders_disk_is_old`. `test_only_a_copy_is_taken_for_one` is in test_storage.py.
`test_attesting_an_old_image_of_a_disk_loses_nothing` in
[test_open_limits.py](../../tests/ledger/replication/test_open_limits.py) is expected to fail, and so is the case `but for floor` of the test of a copy.

## In 0.6.0

The copy of only the files that differ is now noticed. Such a copy can compare contents or times, keep times or not, and write in place or not. All eight ways passed for the original
when `floor` had not changed, and none does now.

| Design | Result |
|---|---|
| Change `floor` before each acknowledgement | Not built. It catches a copy that replaces the file, but not one that writes in place |
| Rename an empty file to the synced position | Not built. It catches every way, but a running replica would rename it at each write, and any copy of a running cluster's folder would fail on a file that had vanished |
| Keep the position in an extended attribute | Not built. `rsync -X` and Python's `copy2` put it back, and not every file system has them |
| Keep it as an empty file's time of modification | Kept, as `watermark`. A tool that leaves the file alone, or sets the present time, leaves it ahead of the log. One that puts its time back does so to the log too, whose two times then differ |

The watermark is set after the log's sync and is not synced itself, so a power cut can leave it too low. A copy from within that gap still passes. With one sync for each acknowledgement
that cannot be closed: a mark that is durable before the entry cannot tell a restored log from one that the power cut tore. Setting it took 11 to 13 µs. In three alternating runs of 1,500 appends on a busy machine,
the median append and sync took 199 to 217 µs without it, and 214 to 246 µs with it.

The argument about images was read again and holds. Its expected failure became `test_an_old_image_of_a_disk_loses_nothing_unless_it_is_attested` and
`test_attesting_an_old_image_of_a_disk_loses_what_only_that_disk_had_of_those_in_reach`. The case `but for floor` passes. test_storage.py has
`test_a_copy_of_only_the_files_that_differ_is_known_for_one` and `test_what_befalls_a_current_log_makes_no_copy`.
