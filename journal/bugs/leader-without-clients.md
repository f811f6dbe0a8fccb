# A leader that only its followers could reach stopped the cluster

Status: fixed

Rank 1. Found by the testing of the cluster under faults, on release 0.4.0.

**How it showed.** Requests got 503 for as long as the leader was cut off from the coordinators.

**Cause.** Followers only redirected, and judged the leader by its heartbeats.

**Fix.** A client that cannot reach the leader has a follower pass its calls on, under the client's own role, until the leader answers again. Status
and backups work that way too. `chaos` has the fault as `cut-clients`.

**Tests.**

- `test_calls_go_through_a_follower_with_their_own_role` in [test_detour.py](../../tests/ledger/replication/test_detour.py)
- `test_a_backup_comes_from_a_follower` in [test_detour.py](../../tests/ledger/replication/test_detour.py)
- `test_only_a_replica_may_speak_for_another_role` in [test_detour.py](../../tests/ledger/replication/test_detour.py)

**Costs and choices.** One more hop during the cut, and 2 s to notice a silent one. Unseating the leader was rejected: two clients with different cuts
would unseat one after another.
