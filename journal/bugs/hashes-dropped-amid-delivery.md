# A new member misses a closed side branch that its peers hold

Status: fixed

Rank 1. Found by the simulator, in outage seed 332001028.

**How it showed.** A new member reported `missed` for a broadcast that was not old, and that a connected peer held.

**Cause.** It dropped the short hashes of the closed epochs while it was still fetching a side branch there. It could then no longer tell that the batch was new.

**Fix.** Hashes are dropped only while no delivery is under way.

**Test.** That seed, in `tests/controller/simulation/test_seeds.py`.

**A second case.** Members drop their hashes at different moments. A liar's closed fork that came in between was delivered by some and reported as `missed` by the rest (hard seed 331002559). A place now counts as forgotten only if it is old, since until then every batch that was delivered there is on disk.
