# `attest` took a copy that was made before this release first opened the folder

Status: fixed

Rank 1, with three bad disks. Found by the testing of the operator's tools.

**How it showed.** Replica 3 came back on a copy of what `ledger format` had made, or of its folder from before the upgrade. With 1 and 2 down, `attest` took it, and an
acknowledged request was lost. `journal/bugs/scripts/operator4/unopened_copy_is_attested.py` at 3b2959cd shows both.

**Cause.** Such a folder has no [mark of its place](attest-old-disk.md), and got one as soon as it was opened.

**Fix.** It gets the mark when its replica is first current. Until then it counts as a copy if another disk of its era in reach has one, since a ledger starts with all five.
Marking folders as they are formatted or restored was rejected: it does nothing for an upgrade, and would refuse restored folders that were moved to their machines.

**Tests.** In [test_attesting.py](../../tests/ledger/membership/test_attesting.py): `test_a_copy_from_before_the_first_start_is_refused` and
`test_three_moved_folders_that_never_ran_are_attested_though_the_first_try_is_cut_short`.

**Cost.** A replica that was killed in the middle of the ledger's first start cannot be one of the three until it has recovered once. Its status has one more field.
