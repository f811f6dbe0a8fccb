# History from before an upgrade never reaches a member that lacks it

Status: fixed

Rank 1. Found by the testing of restarts on real nodes; the manual had it as a limit.

**How it showed.** A member that lost its folder after an upgrade from 0.5.0 was `up` without a confirmed alarm, and with no `missed`.

**Cause.** Imported events are in no lane, and only lanes were served.

**Fix.** Members compare their lists of imported events, and take what an honest set lists (`machine/imported.py`).

**Tests.** The last three in `tests/controller/machine/test_imported.py`, and `test_a_member_that_loses_its_folder_after_the_upgrade_gets_the_old_history`. The seeded simulator has no converted folders.

**Cost.** Each member reads each peer's list once, at about 60 bytes for each old broadcast.
