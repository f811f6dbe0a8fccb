# The report and the rollout gave one set of plans two ids

Status: fixed

Rank 3. Found by the testing of the fixes for rollouts.

**How it showed.** Nothing led from `plans 1a2b3c4d` in a rollout's log to a file in the report's `plans/`.

**Cause.** The rollout used the bundle's digest, and the report a digest of the network and the plans.

**Fix.** The report's id begins with the bundle's digest, which is signed and so cannot change. A digest of the network follows, since equal plans have other prices on another network.

**Test.** `test_the_report_and_the_rollout_call_a_set_of_plans_the_same` in tests/fleet/rollout/test_evidence.py.

**Cost.** The files in `plans/` have other names. The table's column "Protocol file" still gives them.
