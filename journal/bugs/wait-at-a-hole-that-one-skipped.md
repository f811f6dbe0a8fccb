# Members wait at a hole that one of them has skipped or pruned

Status: fixed, unless the batch is within the waiting members' own history, where no fix is possible

Rank 2. Found by the simulator, in seed 330004124 and hard seeds 371000075, 371000754 and 371001307.

**How it showed.** After a change to a model with liars, only two members of the earlier group were left. One had pruned or skipped an old batch, and the other was dead or a silent liar. The new members waited for the second, and lacked the lane's later broadcasts.

**Cause.** One member's word was no evidence that a batch is gone, however far back the batch lay.

**Fix.** One member's word is enough, once a quorum has answered, if the waiting member [could have pruned the batch itself](liar-ends-a-wait-within-the-history.md).

**What stays.** Suppose the batch is within their history, since the one member has a shorter history or skipped under an earlier model. The new members would see the same if that member lied and the silent one were a slow holder of a confirmed broadcast. Both runs are within the model, and the second forbids a skip.
They wait, and health names the silent member. Removing it ends the wait.

**Cost.** While the other holders are away, one liar can make a member skip what it could have pruned itself. That is reported as `missed`.

**Tests.** `test_one_members_word_ends_a_wait_only_for_what_is_beyond_the_history` in `tests/controller/simulation/test_holes.py`, and those seeds in `test_seeds.py`.
