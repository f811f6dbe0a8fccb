# Removed liars slow down or stop the filling of a gap

Status: fixed

Rank 2. Found by the simulator, in outage seeds 600335059 and 600316092, and plain seed 620001226.

**How it showed.** New members took about 17 seconds for each pruned batch. In the second seed one never got past a hole.

**Causes.** While a member waited for a quorum to concede, it forgot which sources had been silent, so each cost six seconds at every hole. And a search left its batch to any other that was asking for it, so two jobs for what liars had named took turns for ever.

**Fix.** Once there is evidence, only members are asked again, and only if too few answer without them. Otherwise rounds could restart a long gap for ever, as in hard seed 610001138. A search leaves a batch to one other search at most.

**Test.** Those seeds in `tests/controller/simulation/test_holes.py`.
