# A member with old files lacks the new members' broadcasts, and shows no sign of it

Status: fixed

Rank 3. Found by the [widened simulator](../testing/controller-simulator.md), in the redesign of epochs and catch-up.

**How it showed.** During a change, a new member broadcasts. Those with the new files deliver it. One with only the old files does not, for as long as the seal
waits, and shows itself `up` with no warning.

**Cause.** It cannot check a signature of an epoch whose files it lacks, and its health ignores such streams.

**Fix.** It warns once more peers than there can be liars report a stream of a later epoch.

**Test.** `test_a_member_with_old_files_says_that_it_lacks_what_new_members_have_sent` in `tests/controller/test_sleepers.py` at b61f0fd.
