# A run as root leaves a log that belongs to root

- **Found by** the review of the last changes to the controller.
- **How it showed.** After one run as root on another user's folder, `history.db-wal` is root's, with mode 0600. Release 0.6.0 left no such file. See `scripts/nodes/root_leaves_its_own_log.py`. The next start as that user was not tried.
- **Promise.** A member starts again on its folder.
- **Cause.** SQLite gives its log the database's owner. `_leave_log` does not.

Open.
