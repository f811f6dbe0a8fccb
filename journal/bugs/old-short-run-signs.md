# After an upgrade, `fleet apply` and the dossier still go by a run of 0.6.0 with too few drills

Status: open

Rank 1. Found by the testing of the fixes for upgrades.

**How it showed.** Release 0.6.0 confirms a group's plans with 4,110 drills, rolls them out and saves a proposal. After the upgrade, the ledger no longer counts that run, and makes a new one. Yet the dossier is `COMPLETE` and cites only the short run. `fleet apply` signs the saved proposal, and records the short run for the new epoch too. The new run found no violation, so only the evidence was wrong.

**Cause.** The epoch's record and the proposal hold copies of the run. The dossier replaces a recorded proof only if its builds no longer stand, and nothing in `fleet` applies the test of `fronts._counts`.

**Test.** `test_old_short_run_signs` in `tests/fleet/test_after_fixes.py`.
