# After an upgrade, a dossier gives a group the live run of another group's network

Status: fixed

Rank 1. Found by the testing of answers and live runs.

**How it showed.** Release 0.6.0 rolls out two groups whose networks differ in names, prices and delays, and whose plans have one key. After the upgrade both are run again. The dossier is `COMPLETE`, but cites Quarry's run for Harbour: nodes `x1` to `y2` and a price of 903, where Harbour has `a1` to `b2` and 63. Harbour's own new run is in the ledger.

**Promise.** A dossier has each group's live run (docs/dossier.md), and a run of plans is of their own nodes and links (docs/networks.md).

**Cause.** `dossier._with_a_current_run` replaces an outdated run by `deployed.latest_run(show(key))`. A plan's key names no link or node, so that is the last listed run of any request that had this key.

**Fix.** A run of plans lists each plan that it ran, with its ranks and its network, and is cited only for those. If the key's report lists no such run, the dossier has a gap.

**Test.** `test_a_dossier_cites_only_a_run_of_the_groups_own_plans_and_network` in `tests/fleet/rollout/test_statements.py`.

**Script.** `journal/bugs/scripts/answers/dossier_cites_anothers_run.py` at 3b2959cd.
