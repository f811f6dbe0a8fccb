# With two machines lost, one restart stops the ledger

Status: fixed for disk errors, open for a restart of the process

Rank 2. Found by the review of the project's own records, on release 0.4.0.

**How it showed.** The restarted replica waits for three recovered others, and only two are left.

**Cause.** It cannot tell whether its disk is old.

**Fix.** A passing disk error, or a full disk, counted as such a restart, so it stopped the ledger for good too. But the process outlives the error, and
remembers what the life had synced and promised. If the reopened disk holds that, the same life goes on (`Machine.resume`). To the others it was paused.

**Why the rest stays.** A new process remembers nothing. No fix keeps the promise about old disks. Let replicas 1, 2 and 3 save a record that 4 and 5 miss. Then 1 and 2 are cut off, and 3
restarts on an old copy. Replicas 3, 4 and 5 see exactly what they would see if 1 and 2 were lost and the record had never been sent. If they went on
in the one case, they would lose the record in the other. Empty replacements or `attest` end the wait.

A note in the machine's shared memory could stand in for the process's, until a reboot. It was not built: safety would rest on a file outside the
replica's folder, which nothing removes, and a reboot would still stop the ledger.

**Tests.**

- `test_with_two_machines_lost_a_third_rejoins_after_a_disk_error` in [test_rejoining.py](../../tests/ledger/test_rejoining.py)
- `test_seeds_pass_with_passing_disk_errors_and_invited_disks` in [test_simulation.py](../../tests/ledger/test_simulation.py), with a planted error beside it
- `test_with_two_machines_lost_a_third_may_restart` in [test_open_limits.py](../../tests/ledger/test_open_limits.py)
