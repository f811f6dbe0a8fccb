# A takeover sets a study's progress back to zero

Status: fixed

Rank 3. Found by an independent test of saved studies, on a real cluster before their release.

**How it showed.** A study that was cancelled just after a takeover said "0 of 0 variants" above two finished rows.

**Cause.** The ledger kept the earlier run's rows, but took the new run's progress.

**Fix.** A run saves its progress only once it has caught up with the saved one, and at its end.

**Test.** `test_a_new_run_saves_no_progress_until_it_has_caught_up` in tests/study/test_job.py.
