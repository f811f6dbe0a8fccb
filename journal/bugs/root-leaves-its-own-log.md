# A run as root leaves a log that belongs to root

- **Found by** the review of the last changes to the controller.
- **How it showed.** After one run as root on another user's folder, `history.db-wal` is root's, with mode 0600. Release 0.6.0 left no such file. See `journal/bugs/scripts/nodes/root_leaves_its_own_log.py` at 3b2959cd. The next start as that user was not tried.
- **Promise.** A member starts again on its folder.
- **Cause.** SQLite gives its log the database's owner. `_leave_log` does not.
- **Fix.** It now does too. The bug was in no release.
- **Test.** `test_a_run_as_root_leaves_a_services_files_its_own` in `tests/controller/runtime/test_restore_in_place.py`.
