# Every later epoch links to a damaged copy of the archive

Status: fixed

Rank 3. Found by the second testing of changes and upgrades, on real processes.

**How it showed.** The copy that a rollout's epochs share was cut short, while `history.archive` was sound. A new controller could not start, and no apply repaired that.

**Cause.** The copy was trusted by its name.

**Fix.** Each new epoch checks the copy, and makes it again if it is damaged. That reads the archive once more.

**Test.** The end of `test_an_earlier_releases_rollout_opens_whole_and_is_upgraded_on_request` in tests/fleet/rollout/test_rollout.py.
