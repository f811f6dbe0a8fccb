# `audit` with no options makes an empty ledger, and says that all holds

Status: fixed

Rank 3. Found by the testing of the operator's tools.

**Promise.** `audit`, `withdraw`, `requests` and the other commands about what is saved never make a ledger: they exit 2.

**How it shows.** `journal/bugs/scripts/operator/audit_makes_ledger.py` at 3b2959cd. On a machine of a cluster, with the variables of `cluster.env` set, `rbfoundry audit`
as docs/internals/cluster.md prints it formats a ledger in `~/.local/share/rbfoundry`, prints "0 audited: 0 disputed" and exits 0. The cluster's
ledger is not audited. `rbfoundry withdraw BUILD` goes to the same empty ledger. It repeated 3 of 3. With `--control`, `--data` names that folder,
and the command exits 2.

**Cause.** `consulted` (cli/connect.py) calls `require_ledger` only if `--data` was given, and so never for the default folder.

**Fix.** The default folder is tested like any other.

**Tests.**

- `test_a_command_about_saved_work_makes_no_ledger_in_the_default_folder` in [test_backups.py](../../tests/ledger/storage/test_backups.py)
