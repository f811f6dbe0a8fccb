# After a change of `--policy`, the learner trained on the earlier policy's notes

Status: fixed

Found by the testing of the learner, on release 0.6.0.

**How it showed.** Under `--policy tuned`, notes that were taken on the shipped tables were learned, and the shipped policy's wins became the new curve.

**Cause.** A note named a round, but no tables.

**Fix.** Notes and finders name the tables from which their policy was trained. Those of another lineage are stale. Calling every later round stale was rejected: after a dispute the rounds close later, and all further training would be lost.

**Test.** `test_what_was_noted_under_another_starting_policy_is_not_learned` in tests/learner/test_training.py.

**Cost.** 17 bytes a note. Notes of earlier releases name no lineage, and count as before.
