# Each killed backup left a hidden draft for good

Status: fixed

Rank 3. Found by the testing with other projects' bug reports, on release 0.4.0.

**How it showed.** Three backups that got SIGTERM left three partial copies.

**Cause.** Only the process that made a draft removed it.

**Fix.** A draft is locked while it is filled, and the next one made beside it removes those that are not. That covers credentials and rollouts too.

**Tests.**

- `test_the_draft_of_a_killed_backup_goes_with_the_next_and_a_live_one_stays` in [test_backups.py](../../tests/ledger/storage/test_backups.py)

**Costs and choices.** Drafts that 0.4.0 left have another name, and stay.
