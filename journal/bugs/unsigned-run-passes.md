# An edited run of the log passes if its signature is gone

Status: fixed

Rank 3. Found by the testing of the fixes for fleets.

**How it showed.** This release wrote two runs. The first one's note was edited and its `signature` deleted. `fleet log` names nothing, and the dossier is `complete`. Only the page's column Signed says no. Renumbering a signed run goes unnoticed too.

**Promise.** "`fleet log` names any that was edited since", and `check-dossier` checks that "no run was edited after it was signed".

**Cause.** `records.edited_runs` takes all unsigned runs at the start for those of 0.6.0. A signature covers neither the run's number nor the runs before it.

**Script.** `journal/bugs/scripts/fleet2/unsigned_run_passes.py` at 3b2959cd.

**Fix.** Each run signs a digest of the one before. A log that has lost every signature looks like one of 0.6.0, and `fleet log` and the dossier say that it is not signed. The key's record [now tells them apart](log-can-be-edited.md).

**Test.** `test_a_later_run_shows_that_the_first_was_edited_and_lost_its_signature`.
