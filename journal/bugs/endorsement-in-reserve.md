# A liar that is shown as `up` can cause a `missed` in its own name or a removed member's

Status: superseded. It was open in the controller that 0.6.0 [replaced](../controller/hash-chains.md)

Rank 3. Found by the [simulator](../testing/controller-simulator.md), in scheming seed 7500178.

**How it shows.** Before it hands over, a liar tells one member of a gap, which [endorses it](gap-told-to-one.md). At any later time it adds its own endorsement, and all report
the gap as `missed`. They agree, nothing is forged, and no line of a correct member that stays is affected.

The two steps can be two liars'. In cunning seed 10504028, on 4c3ef94 and d119753, the origin tells one member of the gap and is removed. A member that has joined since completes it 27 seconds later.

**Cause.** One correct endorsement and the liars' are more than can lie, so the rest must follow: some member may have skipped on their strength.

**Why the others must follow.** Among four, a endorses a gap. Much later, when all have told a and c that they have handed over, d tells them that it has skipped it.

- In one run d lies, and has kept that in reserve.
- In the other d is correct and b lies. b has told a of the gap, and later d, to which it has never handed over. d has skipped on the word of a, b and itself, and has delivered what follows.

a and c hear the same in both. If they do not skip, the second run splits the set. Only d's health differs, and they cannot see it.

**What was tried.** Ignoring the endorsements of members that have handed over stopped the liar. It split the set in four tests that hold today, such as
`test_a_gap_that_one_has_skipped_is_skipped_by_all_though_its_other_endorser_restarts`.

**Not built.** a could take its endorsement back once every member has promised not to use it, and show one that does not as `behind`. That needs new messages. Taking it back after a while splits the set when a member
that has skipped on it is away. Showing the teller as `behind`, as for [a parcel in reserve](parcel-in-reserve.md), would blame for good a correct holder that loses its disk after it has told one member.

**Test.** `test_a_liar_that_has_handed_over_cannot_complete_a_gap_that_it_had_told_one_member_of` in `tests/controller/test_endorsements.py` at b61f0fd, expected to fail.
