# Copying a second archive over the first rewrites earlier epochs

Status: fixed

Rank 3. Found by reading the rollout's code.

**How it showed.** `cp` wrote through the hard links into every earlier epoch's folders.

**Cause.** The epochs linked to the operator's own file.

**Fix.** They link to a copy that is named by its digest. That costs the archive's size once more.

**Test.** `test_an_earlier_releases_rollout_opens_whole_and_is_upgraded_on_request` in tests/fleet/rollout/test_rollout.py.
