# A replica whose log had gone back under its `floor` kept entries that were never saved

Status: fixed

Rank 1. Found by a second reading of the change that [applies saved entries without a leader](revoked-token-reads-status.md). No release has it.

**How it showed.** A leader was cut off with 20 commands that were never saved. It rejoined, and was killed. Its log file went back to what it had held
during the cut, and `floor` did not, as after a lost write or a copy of a running folder. It started as a current follower, with one of
those commands in its state in place of an acknowledged one. `status` showed nothing, and it could have led.

**Cause.** `floor` holds a count of entries, and not their views. A replica took the entries below it for saved, and compared none of them with the leader's.

**Fix.** A follower compares the entry before the leader's next with its own, also where it takes that for saved. If they differ, its disk is set aside and
filled again. Until then its log cannot win an election. A life that a disk error stopped makes the same comparison before it goes on.

**Tests.** In [test_rejoining.py](../../tests/ledger/storage/test_rejoining.py): `test_an_old_log_under_a_later_floor_is_set_aside` and
`test_after_a_disk_error_a_life_does_not_go_on_with_an_old_log_under_its_floor`.

**Cost.** None in format or speed. Until such a replica hears a leader, it may tell a coordinator of a revocation that was sent and never saved.
