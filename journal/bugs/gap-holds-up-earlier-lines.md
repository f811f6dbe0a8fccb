# A lane that waits for an absent holder also holds back what a peer has delivered

Status: open

Rank 2. Found by the simulator, in outage seed 332001361 and hard seed 331001922.

**How it shows.** A member rightly waits for a dead peer that may hold a missing batch. Meanwhile it also lacks earlier broadcasts of that lane, which a running peer has delivered.

**Cause.** A lane's deliveries run one at a time, and a chain is traced from its top. Nothing links the batches below the hole to the stable one above it.

**What was fixed.** In outage seed 142 a member had conceded the hole on its removed origin's word, and lost that evidence when the origin exited. A conceded place now stays so.

**Test.** Those seeds in `tests/controller/simulation/test_seeds.py`, which are expected to fail.

In seed 330004124 such a wait, for an origin that lies, also keeps a new member from ending its start. The earlier epoch had too many liars.
