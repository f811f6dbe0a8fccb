# A liar that is shown as `up` can cause a `missed` in its own name or a removed member's

Status: open

Rank 3. Found by the [simulator](../testing/controller-simulator.md), in scheming seed 7500178.

**How it shows.** Before it hands over, a liar tells one member of a gap, which [endorses it](gap-told-to-one.md). At any later time it adds its own endorsement, and all report
the gap as `missed`. They agree, nothing is forged, and no line of a correct member that stays is affected.

**Cause.** One correct endorsement and the liars' are more than can lie, so the rest must follow: some member may have skipped on their strength.

**What was considered.** Taking an endorsement back after a while splits the set when a member that has skipped on it is away. Showing the teller as `behind`, as for
[a parcel in reserve](parcel-in-reserve.md), would blame for good a correct holder that loses its disk after it has told one member. Neither was built.

**Test.** `test_a_liar_that_has_handed_over_cannot_complete_a_gap_that_it_had_told_one_member_of` in [test_endorsements.py](../../tests/controller/test_endorsements.py), expected to fail.
