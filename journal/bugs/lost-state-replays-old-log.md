# An upgraded replica that had lost its state applied the earlier release's log again

Status: fixed

Rank 3. Found by removing parts of real replicas' folders after an upgrade.

**How it showed.** With `state-N` gone and its log still whole, a replica applied that log from the start. It could win the cold start, and the others then copied its state. After an upgrade
from 0.3.0 some rows differed, though none of 20 answers did.

**Cause.** An empty state beside a whole log also belongs to a new replica that has never flushed, so it was not taken for damage.

**Fix.** An upgrade flushes a basis into the state before it raises the folder's format. So in a folder of this format, an empty state with no basis, beside a saved command of an earlier
format, is damage. The disk is set aside and filled again.

A state that is lost before the upgrade leaves no such sign. That replica applies its log under the new release, as does one that had never flushed.

**Test.** `test_an_upgraded_folder_that_has_lost_its_state_does_not_replay_the_old_log` in [test_folders.py](../../tests/upgrade/test_folders.py)
