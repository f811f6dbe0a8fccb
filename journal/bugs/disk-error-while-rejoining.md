# One disk error while a log was cut back stopped a ledger that had lost two machines

Status: fixed

Rank 2. Found by reading the fix for [disk errors](two-lost-and-a-restart.md), and shown on real processes.

**How it showed.** A leader was cut off with a command that was never saved, and two followers were lost. When its link came back, one write failed on its disk. It stayed
`recovering`, and writes waited. Nothing was lost. `journal/bugs/scripts/operator5/disk_error_while_rejoining.py` at 3b2959cd shows it.

**Cause.** A life goes on after a disk error only if the disk holds what it had synced. That mark was lowered after the unsaved entries were dropped, so an error in between left
it on an entry that was rightly gone. Installing a snapshot over such entries had the same gap.

**Fix.** The mark is lowered first, to the entry before the first that is known to differ from the leader's. A disk that lacks that one still ends the life.

In 4,500 simulated runs with errors injected at those two steps, all 3,977 lives went on, and no promise was broken. Without the fix 80 of 442 ended.

**Tests.** `test_a_life_goes_on_after_a_disk_error_while_it_drops_entries_that_were_never_saved` and
`test_a_life_goes_on_after_a_disk_error_while_a_snapshot_replaces_such_entries` in [test_rejoining.py](../../tests/ledger/storage/test_rejoining.py)
