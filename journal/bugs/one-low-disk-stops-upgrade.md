# One nearly full disk, the leader's, stopped an upgrade

Status: fixed

Rank 2. Found by the testing of the operator's tools, on release 0.6.0.

**How it showed.** A busy ledger of 0.5.0 was killed and upgraded, with 4 MiB free at its last leader and gigabytes at the others. It answered nothing until that disk was freed, while `status` said that the leader was bringing the others up to date. Without an upgrade, a leader with 1 MiB free kept two empty disks from being filled, and so writes waited.

**Cause.** A follower copies the state only from the leader. A leader with no room for a snapshot refuses, does not yield, and is preferred at the next cold start.

**Fix.** A replica that gets no copy from the leader asks the others in turn. After an upgrade only the leader has its basis, so one with no room sends its rows instead, which writes nothing. Preferring another winner would not help if the leader alone has the latest log.

**Tests.** `test_replacements_copy_a_followers_state_if_the_leader_cannot_lend` in `tests/ledger/replication/test_processes.py`, `test_an_upgrade_ends_though_the_last_leader_has_no_room_for_a_snapshot` in `tests/ledger/replication/test_upgrade.py`, and `tests/ledger/storage/test_rows.py`.
