# A lane waits for ever for a removed member that has nothing to give

Status: fixed

Rank 2. Found by the simulator, in seeds 4997, 1842 and 5030, and hard seeds 3828 and 3912.

**How it showed.** Health said that broadcasts were held up for a removed member that had exited with 3, or was known to lie. Other lanes waited for a dead member, although their removed origin was running and had pruned the batch.

**Cause.** Only a member that had heard the removed one itself knew that it had handed over. A removed origin's word was no evidence.

**Fix.** Members pass on who has handed over, and wait for neither those nor known liars. An origin's word about its own lane counts until its epochs are closed.

**Cost.** Until the closing, a stolen key can make members skip its own old broadcasts while all their holders are away, as it could before its removal.

**Test.** Those seeds, in `tests/controller/simulation/test_seeds.py`.
