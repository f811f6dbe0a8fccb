# A member that has lost its folder can vote twice in one slot

Status: fixed, unless nothing shows that the folder is old, where no fix is possible

Rank 3. Found by [restoring a dropped test](../testing/review-of-loosened-tests.md), which 0.5.0 passed.

**How it showed.** In the simulator, a member votes for a liar's batch that stays undecided. It comes back on an empty folder or an old copy, is shown as `up`, and votes for a rival in that slot.
Seven ways of using both votes left all members with the same set.

**Cause.** Catching up fetches what was decided. In 0.5.0 the peers also handed a member its own votes back.

**Fix.** On each connection, a peer hands back the member's votes in open slots, with the signed headers. The member takes and saves those locks, but casts nothing on that word.
A false one can therefore only make it abstain where the origin has signed a rival, which a round cures.

A vote that only absent peers have counted cannot be handed back, and they may be dead. So among liars, a member that knows its folder to be lost votes in no other origin's lane until all peers are connected, or a new epoch has begun. It asks for that round at once (`machine/abstaining.py`).

**Tried.** Leaving the round to a stuck batch delayed an alarm by ten seconds in a group of four. Among seven nothing was stuck, and each alarm took up to three seconds to reach that member. Abstaining on every empty folder made a new group with one absent member need several rounds.

**What stays.** A start that shows no sign of age believes only an honest set, or a liar could make any restarted member abstain. The lost folder could also have been alone in entering the next round.

In the test that still fails, the member is on an old image, one peer lies and the only witness is away. It sees the same as on a sound folder beside one dead peer, with a correct origin's first batch, for which it must vote. So no rule can tell the two apart, and the first has more faults than the model allows.

**A further fault.** Votes that had been handed back were kept for the whole epoch. After 128 from one peer in a lane, further ones were ignored. They now go with their slots.

**Cost.** One more kind of message, which carries a header for each open slot when a connection begins. Among liars, a folder that is lost while a peer is away takes one round. If the member has none left, it counts as crashed until the peer returns or the epoch changes.

**Tests.** `tests/controller/simulation/test_abstaining.py`, and `test_a_restarted_member_never_contradicts_its_lock` in `tests/controller/simulation/test_patient_liars.py`. `test_a_member_keeps_a_lock_that_only_an_absent_peer_knows_of` shows what stays, and is expected to fail.
