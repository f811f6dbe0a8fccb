# After the upgrade, plans that were put back never get a complete dossier

Status: fixed

Rank 3. Found by the testing of upgrades (`journal/bugs/scripts/upgrades/kept_plans_get_no_run.py` at 3b2959cd, with 0.6.0 as `RBF_OLD`).

**How it showed.** Under 0.6.0, a new tariff gives a group cheaper plans, and `--roll-back` puts the earlier ones back. Its dossier is complete.
After the upgrade the group is `unchanged` and the cluster has no job left, but each new dossier says that the plans have "no record of a confirmed live run". Running `fleet` again does not help.
The same steps on today's release alone give a complete dossier.

**Promise.** The changelog has each saved winner run live once more, after which a new dossier can be sent.

**Cause.** The epoch's own run is outdated, so `dossier._with_epoch` asks `latest_runs` for one on the network file as it is today. `LiveRun.plan_name` covers the tariff.
These plans won only under the earlier tariff, so they are run again only under that one, and no answer under today's holds them.

**Fix.** Without a run on today's network, the dossier takes one on the network of the request that chose the epoch's plans.

**Test.** `test_plans_of_an_earlier_tariff_are_cited_with_their_new_run_under_it`.
