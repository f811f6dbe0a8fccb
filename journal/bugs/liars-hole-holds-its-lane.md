# A liar that alone may hold a batch keeps its own lane waiting

Status: fixed

Rank 2. Found by the simulator, in hard seeds 361001245 and 371001047, and outage seeds 8810991 and 600001549.

**How it showed.** An origin lied about an earlier epoch whose model trusted it, and neither served nor denied a batch. A member then lacked other broadcasts of that lane, which a peer had delivered.

**Causes.** A lane's deliveries ran in one queue, and only those at places before the hole could pass it. And a member that had been caught lying was never asked, so it counted as silent for ever.

**Fix.** A delivery that meets an unserved batch steps aside, and only its descendants wait with it (`machine/tasks.py`). A caught member counts as denying, and as one of the liars that the model allows, so fewer of the others are an honest set.

**Cost.** A member asks about up to eight holes of a lane at once. Past that, further branches with holes wait, and only a key that signs forks can make those.

**Tests.** The first two in `tests/controller/simulation/test_holes.py`, and those seeds in `test_seeds.py`.
