# A member that waits for one slow holder of a sealed epoch shows itself as `up`

Status: fixed

Rank 3. Found by the [simulator](../testing/controller-simulator.md), in changing seed 7200390.

**Cause.** In a sealed epoch a member counted itself `behind` only for what all its peers had. Without liars, one holder is enough to fetch from.

**Fix.** Without liars, one holder counts for the next value to be delivered. Counting it for any slot was tried first, and showed members as `behind` for good after a removed
liar's value that waits for ever (cunning seed 7800170).

**Tests.** The last two in `tests/controller/test_true_health.py` at b61f0fd.
