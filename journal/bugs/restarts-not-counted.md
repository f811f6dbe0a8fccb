# Restarts of all five replicas were not counted if nobody asked meanwhile

Status: fixed

Rank 3. Found by the testing of the console.

**How it showed.** All five were killed and started three times. A `status` that came afterwards warned of nothing.

**Cause.** Only the other replicas, and whoever inspected them, counted a replica's restarts, and all did so in memory.

**Fix.** Each process adds its start to the file `starts` in its folder, and reports that count too. A stop on SIGTERM or SIGINT removes the file, so that a
local cluster which each command starts and stops raises no warning.

**Tests.** `test_restarts_of_all_five_that_nobody_watched` and `test_a_cluster_that_is_stopped_and_started_on_purpose_is_not_reported` in
[test_processes.py](../../tests/ledger/replication/test_processes.py).
