# An upgrade waits on disks that have no room for a second state

Status: open

Rank 2. Found by an independent test of the ledger, on real processes.

**How it showed.** Five replicas of 0.9.0 with 150 MB of state and 110 MB free were killed and started in 0.10.0. All four followers asked for 151 MiB of free disk, and nothing was answered until they got it.

**Cause.** Their states were at other entries than the leader's, so each must copy the leader's before it takes an entry. A replica deletes its own state for a copy only once three others have saved more, and that needs two of these followers.

| Option | Why it was not taken |
|---|---|
| Give all folders of format 8 or later one basis, so that none copies | It rests on each release applying old entries to the same bytes. The bases exist because that [has failed before](upgrade-answers-change.md), and replicas would then differ for good and in silence |
| Let a follower delete its state anyway | A saved entry may be on just three disks, so the upgrade would use up one of the two losses |
| Compare a digest of both states at one entry, and copy only if they differ | It looks safe, and would also end the wait for two whole copies. It needs a new exchange between replicas, and is not built |

Replicas that are stopped after the other services end at one entry, and copy nothing. The manual now says so, and names the room that is needed otherwise.

**Test.** `test_an_upgrade_ends_on_disks_that_have_no_room_for_a_second_state` in [test_upgrade.py](../../tests/ledger/replication/test_upgrade.py) is expected to fail.
