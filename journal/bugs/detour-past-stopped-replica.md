# A client makes no detour to a cut-off leader if the next replica is down

Status: fixed

Rank 2. Found by the testing of the ledger's fixes. It is what remains of [leader-without-clients.md](leader-without-clients.md).

**Promise.** Writes go on with one replica stopped, and a client that cannot reach the leader has a follower pass its calls on.

**How it shows.** `journal/bugs/scripts/operator/detour_past_stopped_replica.py` at 3b2959cd. Replica 1 leads, replica 2 is stopped, and the clients' connections to replica 1
are refused. They reach 3, 4 and 5. A coordinator that starts then saves nothing in 60 s, and `ledger backup` exits with 1 after 30 s. `ledger status`
says that 4 of 5 are current. It repeated 4 of 4. With replica 3 stopped instead (`--control`), both work within 1 s. A silent cut passes, and so does a
coordinator that was running before the cut.

**Cause.** `LedgerClient._ask` (net/ledger_client.py) begins a detour only if the replica asked straight after the leader names it. `lost` holds one
replica, so the failure at replica 2 overwrites it, and the call goes round 1, 2, 3, 1 for good. The watchdog does nothing, since each `aim` counts as
an answer. By the code, a next replica that names no leader clears `lost` too.

**Fix.** A call remembers every replica that has failed to answer it since a leader was last named, so neither a stopped replica nor one without a
leader hides the first failure. A detour that begins needlessly costs a quarter of a second, and ends when the leader answers.

**Test.** `test_a_detour_begins_though_the_replica_after_the_leader_is_stopped` in tests/ledger/replication/test_detour.py.
