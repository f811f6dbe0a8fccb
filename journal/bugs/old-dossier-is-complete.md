# `check-dossier` took a live run of 0.6.0 for confirmed

Status: fixed

Rank 1. Found by a reading of the fixes for rollouts.

**How it showed.** A dossier of 0.6.0 was `COMPLETE`, though its plans had had half their drills.

**Cause.** Such runs were left out when a dossier was written, and not when it was checked.

**Fix.** They are a gap in the check too. Counting the drills would not do, since that release's report does not show a liar that died early.

**Test.** `test_a_dossier_whose_run_an_earlier_release_confirmed_has_a_gap` in tests/fleet/rollout/test_evidence.py. The test of the kept dossier of 0.6.0 now expects this gap and no other.

**Cost.** Every dossier of 0.6.0 is incomplete, and must be written again.
