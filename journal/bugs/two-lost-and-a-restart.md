# With two machines lost, one restart stops the ledger

Status: fixed for disk errors. For a reboot or a restart of the process, [no safe fix exists](../ledger/no-restart-beside-two-lost.md)

Rank 2. Found by the review of the project's own records, on release 0.4.0.

**How it showed.** The restarted replica waits for three recovered others, and only two are left.

**Cause.** It cannot tell whether its disk is old.

**Fix.** A passing disk error, or a full disk, counted as such a restart, so it stopped the ledger for good too. But the process outlives the error, and
remembers what the life had synced and promised. If the reopened disk holds that, the same life goes on (`Machine.resume`). To the others it was paused.
That includes an error [while the log is being cut back](disk-error-while-rejoining.md).

**Why no fix exists for a crash of the machine.** Take two runs.

1. Replicas 1, 2 and 3 save a record that 4 and 5 miss. Then 1 and 2 are cut off, and 3 loses power and comes back on an image from before the record.
2. The record is never sent. Replicas 1 and 2 are lost, and 3 loses power and comes back on its own disk.

Replicas 3, 4 and 5 have the same disks, memories and messages in both. If they go on in the second, they go on in the first, and lose an acknowledged record with only
one bad disk. Timers do not help: 1, 2 and 3 can elect a leader and save in less time than 4 and 5 need to miss them. So the promise about old disks and this
restart cannot both be had. Empty replacements or `attest` end the wait.

**Narrower cases.** In two, something remembers the earlier life, so that argument does not hold. Neither design was built.

| Case | A design that looks safe | Why it was not built |
|---|---|---|
| The process dies, and its machine stays up | Each life keeps what it has synced and promised in shared memory, and the next process resumes it | Every restart would rest on a file outside the folder, which nothing removes, where now none trusts anything. A reboot would still stop the ledger |
| The replica is stopped on purpose | It tells the others where it ended. A new life whose disk matches may recover from two of them, if each grants that once | It is a second way to recover, with its own rule for twins, for a step that `status` warns against. An error in it would lose records, and the wait loses none |

**Tests.**

- `test_with_two_machines_lost_a_third_rejoins_after_a_disk_error` in [test_rejoining.py](../../tests/ledger/storage/test_rejoining.py)
- `test_seeds_pass_with_passing_disk_errors_and_invited_disks` in [test_simulation.py](../../tests/ledger/replication/test_simulation.py), with a planted error beside it
- `test_with_two_machines_lost_a_third_may_restart` in [test_open_limits.py](../../tests/ledger/replication/test_open_limits.py)

## In 0.6.0

The argument holds for a reboot, which is now tested as `test_with_two_machines_lost_the_reboot_of_a_third_stops_the_ledger_until_all_five_run`. It does not cover a restart of the process alone, so that
stays open, with `test_with_two_machines_lost_the_process_of_a_third_may_restart` expected to fail.

The first design above needs no new rule, since `Machine.resume` already goes on from a remembered life. But that memory could then be stale, if the folder had meanwhile been used
by a process that could not see it. Neither the simulator nor the Spin model has that case, and both would need it first.

## Stops on purpose

That first design was then built for SIGTERM and Ctrl-C, and the expected failure passes unchanged. The stopping process writes what `resume` needs to `/dev/shm`, and the next deletes the note before it uses it. Spin's step for a disk error
is the same step, so the model was not changed.

Two things answer the worry about a stale memory.

- The note holds the inode and time of change of `meta`, which every opening and every copy replaces. So it can be stale only if a process that could not see it used the folder, and an image of the whole disk was then put back, all within one boot.
- Such a life is an earlier twin that wakes up, which the claims already fence. The simulator now mislays memories and uses them later, on whatever disk is there. 6,000 seeds passed, with 10,454 such memories that the disk held. The Spin model has no claims, and does not cover this.

One of the first 4,000 seeds, 3174, reported an entry on two disks. The third was a disk that had just been rolled back, which the simulator counts as a holder. It had stopped counting that disk as bad when the stale life called itself recovered, though the
other four all knew the later claim. It now waits for a life that nobody outranks, and that seed is in the test.

A wrong guess was that nothing else had to change. `test_a_replica_whose_own_state_takes_the_room_for_a_copy_is_filled` failed, because a life that went on showed as a current follower at once, though it had yet to copy the whole state.
An operator would have gone on to the next replica. It now shows as `catching up` until it has what it missed.

A process that is killed leaves no note. It would have to keep one up to date before every message that it sends. That was not built: every crash, including one from a bug or bad memory, would then be trusted, where now it is followed by a full recovery.

## Why it was taken out again

An independent review made that design lose all of 100 acknowledged writes on real processes, in two ways. In both, replicas 1, 2 and 3 save while 4 and 5 are stopped.
Then 1 and 2 are down with their disks whole, and 3 comes back old. That is one bad disk.

| How replica 3 came back | Why nothing stopped it |
|---|---|
| Its note and its folder were put back together, as a virtual machine's snapshot with memory would do, though the replica had been stopped for the snapshot. The trial wrote the same note again | The process in between had used the note too, so it was the same life with the same claim. The simulator had only mislaid memories, and never used one twice |
| Its folder had been renamed aside after the stop, and was renamed back after a cold start. Its clock had been an hour ahead | A note is filed under its folder's inode, so the process on the other folder left it there. No image was needed, against what is said above. Only the claims were left, and [a cold start forgot those](twin-across-a-cold-start.md) |

The second could be mended. The first cannot: it is the argument above, with the note as part of the image. A snapshot of a running replica's memory defeats
every design, but stopping or restarting the replica had always made a snapshot safe, and with the note neither did. The note saved only time, so it went. Notes of folders that were never
started again also stayed until the next reboot: 47 after twenty minutes of tests.

The code is in `benchmarks/alternatives/handover.patch`. `test_with_two_machines_lost_the_process_of_a_third_may_restart` is expected to fail again, and the second trial is in
[test_coming_back.py](../../tests/ledger/membership/test_coming_back.py).

## A correction

A later reader found that "the first cannot be mended" claims too much. It holds if the two machines are lost while the replica is stopped. If they are lost first, the stopping process knows which two are left.
Its note could name their incarnations, and the next process could recover from just those two, with a new claim, if neither knows a later one. A replayed note would then be refused. That design is neither built nor modelled, so the bug stays open.

## Why that design fails too

It was tried in the simulator, in its most cautious form: the disk is exactly as the stopping process left it, and the same two incarnations still run and know no later claim. Take two runs, in which 1 and 2 are down and 3 is stopped on purpose.

1. Replica 3 starts again.
2. Replicas 4 and 5 are paused, taken for lost, and replaced. Then 1, 2 and 3 start, and all five save records. Later 3 comes back on an image made during its stop, and reaches only the old 4 and 5, which wake. After a move, that image even leads it to them.

The three have the same disks, memories and messages in both, whatever note the stop left with any of them. If they go on in the first, they rewrite saved entries in the second, with one old disk. So this restart
cannot be had together with the promises about old disks and replaced processes. `test_going_on_after_such_a_stop_would_lose_records_even_if_the_other_two_vouched_for_it` has the second run, with and without the rule.
