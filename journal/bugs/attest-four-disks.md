# `attest` of four disks can fail, and sets a current disk aside

Status: open

Rank 3. Found by the testing of the ledger's fixes.

**Promise.** `attest` fences the disks that it leaves out, and no healthy disk that it names is set aside.

**How it shows.** `scripts/operator/attest_four_disks.py`. Replicas 2 to 5 restart with the same log, and `attest --current 2,3,4,5` runs with no
fault. In 4 of 18 tries it exited with 1 ("cut short, so run it again: the replica restarted"), and replica 5's disk was set aside as fenced. The
ledger was running by then, so a second `attest` would be refused. Nothing was lost. With three named (`--control`), 0 of 15 failed.

**Cause.** `admin.attest` (replica/admin.py) moves the disks one by one. Once three have the new identity, `Machine._follow_identity`
(ledger/machine.py) at the fourth hears them agree and raises `DiskUnusable`, before its own `Attest` arrives.

**Why it is open.** No fix was tried. Sending the requests at once would only narrow the race, and would no longer attest the latest log first.
Every named replica would have to learn of the new identity before any takes it, which needs a new message.

**Test.** `test_a_fourth_disk_that_is_attested_late_is_kept` in tests/ledger/test_attesting.py, expected to fail.
