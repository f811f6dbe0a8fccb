# A rollout calls a pair with Byzantine faults unchanged

Status: fixed

Rank 3. Found by the second testing of changes and upgrades, on real processes.

**How it showed.** A rollout of 0.8.0 had such a pair. The dry run said that nothing needed doing, and the upgraded controller then refused to start.

**Cause.** Only new epochs were checked.

**Fix.** The group is `blocked`, with a message that names the inventory.

**Test.** `test_a_pair_that_has_byzantine_faults_from_0_8_0_is_told_to_change` in tests/fleet/rollout/test_guards.py.
