# A rollout of moved groups makes a second key, and does not check its log

Status: fixed

Rank 2. Found by the testing of the fixes for fleets.

**How it showed.** A group is moved to a new rollout as the manual says, with `--key`. A later run that lacks `--key` is not refused. It makes `DIR/foundry.key` and signs a new group with it, and the folder then refuses its true key. `fleet log` names no edited run there either.

**Promise.** "A folder that has epochs refuses any other key", and "`fleet log` names any that was edited since".

**Cause.** `epochs._own_groups` leaves out a group for as long as it has `operator.key`, even after this rollout's key has signed its latest epoch. The manual does not say to delete that file. `fleet log` checks nothing if it finds no signer.

**Script.** `journal/bugs/scripts/fleet2/moved_group_drops_key_guard.py` at 3b2959cd.

**Fix.** A group that brought its key counts again once a run in this folder's log has signed for it.

**Test.** `test_a_group_that_has_moved_guards_the_key_of_its_new_rollout`.
