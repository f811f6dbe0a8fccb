# After an upgrade, `fleet apply` and the dossier still go by a run of 0.6.0 with too few drills

Status: fixed

Rank 1. Found by the testing of the fixes for upgrades.

**How it showed.** Release 0.6.0 confirms a group's plans with 4,110 drills, rolls them out and saves a proposal. After the upgrade, the ledger no longer counts that run, and makes a new one. Yet the dossier is `COMPLETE` and cites only the short run. `fleet apply` signs the saved proposal, and records the short run for the new epoch too. The new run found no violation, so only the evidence was wrong.

**Cause.** The epoch's record and the proposal hold copies of the run. The dossier replaces a recorded proof only if its builds no longer stand, and nothing in `fleet` applies the test of `fronts._counts`.

**Fix.** A rollout signs no new protocol on an earlier release's run. A dossier takes the ledger's run in its place, and has a gap if there is none. Proposals of 0.6.0 that change a protocol must be made again.

**Tests.** `test_a_run_that_an_earlier_release_confirmed_signs_no_epoch` and the next in `tests/fleet/rollout/test_evidence.py`.
