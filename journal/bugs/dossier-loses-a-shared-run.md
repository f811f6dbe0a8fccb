# A dossier loses a live run that took place under other names

Status: fixed

Rank 3. Found by reading the code of 0.10.0, and then shown by its test.

**How it showed.** With its epoch's record gone and the nodes sorted, the group had a gap.

**Cause.** Such a run fits only the order in which the nodes were asked about.

**Fix.** The certificate's order is tried too. If neither is the request's, the gap stays until the group is asked about again.

**Test.** `test_a_dossier_cites_a_run_under_other_names_only_of_the_same_design_and_plans` in tests/fleet/rollout/test_statements.py.
