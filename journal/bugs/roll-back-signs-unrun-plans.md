# A roll-back signs plans that have had no live run under the group's faults

Status: fixed

Rank 3. Found by the testing of changes and upgrades, on real processes at ad3b774f.

**How it showed.** A group on a network went from one liar to one crash, and was rolled back without its rows. The old plans were proved again and signed, and the dossier had gaps.

**Cause.** Plans were only proved again, which gives them other keys under other faults or sites.

**Fix.** An earlier epoch's plans serve only if proving them again gives the same keys. That holds for plans that were put back, too.

**Test.** `test_plans_are_not_put_back_under_faults_that_they_have_not_run_under` in tests/fleet/rollout/test_guards.py.
