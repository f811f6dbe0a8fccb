# With two machines lost, one restart stops the ledger

Status: fixed for disk errors, a limit for a reboot, open for a restart of the process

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

- `test_with_two_machines_lost_a_third_rejoins_after_a_disk_error` in [test_rejoining.py](../../tests/ledger/test_rejoining.py)
- `test_seeds_pass_with_passing_disk_errors_and_invited_disks` in [test_simulation.py](../../tests/ledger/test_simulation.py), with a planted error beside it
- `test_with_two_machines_lost_a_third_may_restart` in [test_open_limits.py](../../tests/ledger/test_open_limits.py)

## In 0.6.0

The argument holds for a reboot, which is now tested as `test_with_two_machines_lost_the_reboot_of_a_third_stops_the_ledger_until_all_five_run`. It does not cover a restart of the process alone, so that
stays open, with `test_with_two_machines_lost_the_process_of_a_third_may_restart` expected to fail.

The first design above needs no new rule, since `Machine.resume` already goes on from a remembered life. But that memory could then be stale, if the folder had meanwhile been used
by a process that could not see it. Neither the simulator nor the Spin model has that case, and both would need it first.
