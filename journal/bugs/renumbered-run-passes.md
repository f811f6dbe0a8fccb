# An edited run of the log passes if the next is renumbered

Status: fixed

Rank 3. Found by the testing of the fix for [unsigned runs](unsigned-run-passes.md).

**How it showed.** The first run's note was edited and its signature deleted, and `000002.json` was renamed `000003.json`. `fleet log` names nothing, and the dossier is `complete`.

**Promise.** `fleet log` names any run that was edited since it was signed.

**Cause.** `records.edited_runs` compares `follows` only between consecutive numbers, and accepts a run that follows one which is not there.

**Script.** `journal/bugs/scripts/fleet2/renumbered_run_passes.py` at 3b2959cd.

**Fix.** Each run is held against the next that is present.

**Test.** `test_a_later_run_shows_that_the_first_was_edited_and_lost_its_signature`.
