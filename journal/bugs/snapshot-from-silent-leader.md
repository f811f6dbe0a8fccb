# Writes stop for 30 s when followers that copy the leader's state lose that leader

Status: fixed

Rank 2. Found by the testing of the ledger's fixes, with random pauses under bulk load.

**Promise.** Writes go on with two replicas stopped, and a silent leader is replaced in about a second.

**How it showed.** `journal/bugs/scripts/foundry3/snapshot_from_silent_leader.py` at 3b2959cd. Two followers come back far behind and ask the leader for a
snapshot. The leader is paused, and a third follower is killed. The last follower is elected at once, but no write is saved for 31 s.

**Cause.** A replica makes one copy at a time, and waited 30 s for each piece, although its machine already named the new leader as the source.

**Fix.** Once another replica is the source, a borrower waits one second for a piece. Ending the copy at each change of leader would be simpler, but a large one
would then never end under leaders that change often. The copy's connection also notices a dead machine after 4 s, like the others between replicas.

**The same mistake elsewhere.** None was found by reading. A client's calls, a call that a follower passes on, and calls to a coordinator all move when the lead
does. A backup waits 30 s for a silent lender and then asks the next, which holds up nobody else.

**Cost.** A copy whose pieces of 4 MiB take over a second each begins again when the lead moves.

**Test.** `test_a_copy_from_a_leader_that_falls_silent_is_taken_from_the_next` in [test_rejoining.py](../../tests/ledger/storage/test_rejoining.py), with the leader
stopped before the loan and within it.
