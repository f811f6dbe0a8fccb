# A backup that is copied over a killed member's folder shows `up` while damaged

Status: fixed

Rank 1. Found in the testing of the changes to controllers' starts, on real processes. Release 0.6.0 has it too.

**How it showed.** In a pair, a is backed up while it is stopped. It runs on and is killed, and the backup is copied over its folder, as by `cp -a backup/. data`. It starts, and 15 s later `rbfoundry health` exits with 0 at both.
When b's disk is then replaced, a finds damage as it serves the history, stops, and starts afresh. Both end `up`, and b has none of 80 confirmed broadcasts, and no `missed`.

**Promise.** "After a lost or restored folder, just start the member. It counts as one fault until it and its peers show each other as `up`."

**Cause.** A clean stop leaves no `history.db-wal`, so the backup has none, and the killed run's stays. SQLite applies its pages to the older database. `Disk._open` checks every row only after damage has been met, and the start reads none of the broken pages.

**Fix.** A clean stop leaves an empty log, so a restore overwrites the killed run's. And a start on a folder with another fingerprint checks every row first, which covers older backups and torn ones. A damaged folder is then set aside before the member shows as `up`.

**Cost.** The first start on a copied or upgraded folder reads the whole database.

**What stays.** A backup without that log, mixed with a later one, would pass if the result were a well-formed database. No run has shown such a mix.

**Test.** `test_a_backup_that_is_copied_over_a_killed_runs_files_opens_as_it_was` and the one after it, in `tests/controller/runtime/test_restore_in_place.py`.

**Script.** `journal/bugs/scripts/nodes/restore_over_a_killed_member.py` at 3b2959cd.
