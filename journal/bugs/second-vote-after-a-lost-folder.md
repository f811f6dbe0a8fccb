# A member that has lost its folder can vote twice in one slot

Status: open

Rank 3. Found by [restoring a dropped test](../testing/review-of-loosened-tests.md), which 0.5.0 passed.

**How it showed.** In the simulator, a member votes for a liar's batch that stays undecided. It comes back on an empty folder or an old copy, is shown as `up`, and votes for a rival in that slot.
Seven ways of using both votes left all members with the same set.

**Cause.** Catching up fetches what was decided. In 0.5.0 the peers also handed a member its own votes back.

**Fix.** None has been tried. Such a member could abstain until the next round, and ask for one.

**Test.** Two cases of `test_a_restarted_member_never_contradicts_its_lock`, in `tests/controller/simulation/test_patient_liars.py`, are expected to fail.
