# A coordinator that is behind serves `status` and `whoami` to a revoked token

Status: fixed. A token that cannot be tested still reads the cluster's health

Rank 2. Found by a review of the documents against the promises.

**How it showed.** A coordinator that had just started, or had been paused or cut off, answered both calls from the revocations that it last read.

**Cause.** Both must work without a quorum, so neither waited for the ledger.

**Fix.** Both now give the ledger up to a second from the call's start, and test the token again before they reply. Without a quorum, the coordinator then
reads the revocations from each replica's own state (`Peek`). One that knows is enough, since a revocation is never undone. Before that, a coordinator that
started without a quorum served every token that had ever been revoked, or that came from before a restore.

A replica that starts applies all that it knows to be saved, [with no leader](peek-misses-the-log.md).

**What remains.** Take two runs in which a coordinator starts and reaches no replica, or only one or two that were cut off earlier. In one, the other three saved a
revocation. The coordinator gets the same messages in both, so it must serve the token in both or in neither. The manual promises that `status` works
without a quorum, so it cannot be neither. The two promises conflict in exactly this case, and release 0.4.0 documents that `status` wins. Tokens that
run out by themselves would only bound the time, and would end `status` in a long outage. The calls tell the cluster's health and the token's own name, and no request or protocol.

One narrower case could be closed and is not. After a power cut a replica's `floor` may be up to half a minute old, so it holds the revocation in its log without
knowing that it is saved. Syncing `floor` would add a second sync to every commit.

Refusing `whoami` alone would stop `login` and the console's Health page during an outage, and would hide only the name, which the token's own text holds.

**Tests.** In [test_guards.py](../../tests/web/test_guards.py): `test_a_coordinator_that_is_behind_reads_the_revocations_before_whoami` and
`test_without_a_quorum_one_replica_that_knows_better_is_enough`. `test_a_coordinator_that_cannot_read_the_revocations_refuses_a_revoked_token` is expected to
fail. `journal/bugs/scripts/operator/revoked_without_quorum.py` at 3b2959cd shows the fix on real processes.

**Cost.** Without a quorum both calls take a second, and half a second more if a replica is silent.

## In 0.6.0

The narrower case is closed, without a second sync. A replica that is asked without a quorum applies the revocations in its log to a scratch copy of its state, whether or not it knows them to be saved.
So any three replicas know of every saved revocation. One that is logged and then never saved bars its token only until the coordinator next hears from the ledger.

The tests are `test_a_replica_knows_a_revocation_that_it_holds_though_a_power_cut_took_its_floor` in test_peeking.py, and
`test_a_revocation_that_was_logged_and_never_saved_bars_its_token_only_until_the_ledger_answers`. The expected failure became `test_a_coordinator_that_cannot_read_the_revocations_serves_only_whoami_and_status`.

## What such a token reads

Unless three replicas of its ledger answer, `status` now leaves out the tasks, the sharded checks, what each worker does and the warnings about them. What is left is the cluster's health, which an operator needs then.
The cost is that a good token sees no work during such an outage either. The expected failure, which asked that `whoami` be refused, gave way to `test_status_names_no_work_unless_enough_replicas_answer_to_know_of_every_revocation`.
