# `attest` of four disks can fail, and sets a current disk aside

Status: fixed

Rank 3. Found by the testing of the ledger's fixes.

**Promise.** `attest` fences the disks that it leaves out, and no healthy disk that it names is set aside.

**How it shows.** `journal/bugs/scripts/operator/attest_four_disks.py` at 3b2959cd. Replicas 2 to 5 restart with the same log, and `attest --current 2,3,4,5` runs with no
fault. In 4 of 18 tries it exited with 1 ("cut short, so run it again: the replica restarted"), and replica 5's disk was set aside as fenced. The
ledger was running by then, so a second `attest` would be refused. Nothing was lost. With three named (`--control`), 0 of 15 failed.

**Cause.** `admin.attest` (replica/admin.py) moves the disks one by one. Once three have the new identity, `Machine._follow_identity`
(ledger/machine.py) at the fourth hears them agree and raises `DiskUnusable`, before its own `Attest` arrives.

**Fix.** Only the three latest disks are attested. Any other that is named is told of the new identity first (`Invite`). When it hears three agree on
that identity, it takes it, and recovers from them as a restarted replica does. So it cannot help to elect a leader that lacks the latest log, and a named
disk that is behind is no longer set aside either.

**Cost.** One new message. The fourth counts a moment after the three, and not at once.

**Tests.** `test_a_fourth_disk_that_is_named_is_kept_however_slow_the_operator` in [test_attesting.py](../../tests/ledger/membership/test_attesting.py), and
`test_seeds_pass_with_passing_disk_errors_and_invited_disks` in the simulator.
