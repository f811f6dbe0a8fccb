# A lane that waits for an absent holder also holds back what a peer has delivered

Status: fixed

Rank 2. Found by the simulator, in outage seed 332001361 and hard seed 331001922.

**How it shows.** A member rightly waits for a dead peer that may hold a missing batch. Meanwhile it also lacks earlier broadcasts of that lane, which a running peer has delivered.

**Cause.** A lane's deliveries run one at a time, and a chain is traced from its top. Nothing links the batches below the hole to the stable one above it.

**Fix.** While nobody serves a batch, the queued deliveries at earlier places go ahead.

Hard seeds 331001922 and 361001288 had another cause. Running removed members had pruned the batch, but their word was no evidence, so the lane waited for a dead member. It now counts as far as it did before their removal.

**Cost.** Until closing, a stolen removed key can so make members skip old broadcasts whose only holders are away, if the model had no liars.

**An earlier fix.** In outage seed 142 a member had conceded the hole on its removed origin's word, and lost that evidence when the origin exited. A conceded place now stays so.

**Test.** Those seeds in `tests/controller/simulation/test_seeds.py`, and `test_a_lane_that_waits_for_an_absent_holder_delivers_what_comes_before_the_hole`.

[A liar's own lane can still wait](liars-hole-holds-its-lane.md).
