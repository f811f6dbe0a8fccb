# A liar that alone may hold a batch keeps its own lane waiting

Status: open

Rank 2. Found by the simulator, in seed 330004124 and hard seed 361001245.

**How it shows.** An origin lies about an earlier epoch whose model trusted it, and neither serves nor denies a batch. In the first seed, new members stay `recovering`. In the second, a member lacks another branch of that lane, which a peer has delivered.

**Cause.** There is no evidence that the batch is gone. In the first seed, one peer says that it has pruned it. The new members would see the same if that peer lied and the origin were a slow holder of a confirmed broadcast, so they must not skip.
In the second, only deliveries at places before the hole go ahead. Letting other branches pass has not been tried. Hard seed 371001047 is alike. It has failed since earlier deliveries go ahead, because one member now gets further than the other.

**Test.** Those seeds in `tests/controller/simulation/test_seeds.py`, which are expected to fail.
