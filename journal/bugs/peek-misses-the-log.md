# Without a quorum, `status` refused a restored ledger's own tokens, and served revoked ones

Status: fixed

Rank 2. Found by testing the neighbours of the fix for [revoked tokens](revoked-token-reads-status.md). No release had the first part.

**How it showed.** A ledger was restored for the second time, and three of its replicas were started. A new token got 401, and a token from before the restore got `status`.
`journal/bugs/scripts/operator/restored_without_quorum.py` at 3b2959cd shows it. A replica that was killed likewise knew of no revocation since its last flush.

**Cause.** A replica that started applied nothing until it had a leader, and the notice of a restore is in the log. The coordinator also held what it had heard
of a restore against every later call, before it asked again. So one stray disk could bar good tokens until there was a quorum.

**Fix.** A replica starts with its `floor` as the commit point, and applies that much at once. What replicas say of a restore is asked anew for each `status` and `whoami`,
and other calls wait for the ledger.

**Tests.** test_peeking.py has a kill, a snapshot, an attestation, an upgrade and a restore.
`test_a_stray_disk_of_another_ledger_bars_a_good_token_only_while_it_alone_answers` is in [test_guards.py](../../tests/web/test_guards.py). The simulator's replicas start
from their floors too.

**Cost.** None.

Since then no token is served without a quorum, and the peek has been removed with its tests.
