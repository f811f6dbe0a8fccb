# With two machines lost, one restart stops the ledger

Status: open

Rank 2. Found by the review of the project's own records, on release 0.4.0.

**How it showed.** The restarted replica waits for three recovered others, and only two are left.

**Cause.** It cannot tell whether its disk is old.

**Why it stays.** No fix keeps the promise about old disks. Let replicas 1, 2 and 3 save a record that 4 and 5 miss. Then 1 and 2 are cut off, and 3
restarts on an old copy. Replicas 3, 4 and 5 see exactly what they would see if 1 and 2 were lost and the record had never been sent. If they went on
in the one case, they would lose the record in the other. Empty replacements or `attest` end the wait.

**Tests.**

- `test_with_two_machines_lost_a_third_may_restart` in [test_open_limits.py](../../tests/ledger/test_open_limits.py)
