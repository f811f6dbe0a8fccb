# A sleeper that was ready for the seal keeps a void value to itself

Status: fixed, unless the group has liars and the digests that differ come more than three seconds after the rest

Rank 1: a split. Found by the [simulator](../testing/controller-simulator.md)'s scheming liars.

**How it showed.** As in [other-value-after-seal](other-value-after-seal.md), but the member is ready for the new epoch when it learns of the seal. It was cut off just after it became
ready, or it comes back in the middle of the next change.

**Cause.** A member that was ready took it that it had not overslept.

**Fix.** It has also overslept if a peer had sealed first, and no correct one has said in the last three seconds that the epoch was open.

That left four ways. Void keys reach it within those three seconds. It has never met a member that stays (scheming seed 4970183). [A second sleeper](second-sleeper-hides-other-value.md) calls the epoch open.
Or it is a quorum by itself and seals alone, which `journal/bugs/scripts/epochs/sleeper_seals_alone.py` at b61f0fd7 shows on real processes.

They share a cause: the member guessed whether it had overslept, since carrying at every seal would send every origin's last lines again from every member. Now one that sees no sign of it checks
(`machine/comparisons.py`). It asks each peer for the digests of what a sleeper would carry, and of the 128 entries before. Once more peers differ in a stream than can lie, it carries those slots.
Digests differ only where an origin has signed two values for a slot, so neither ordinary faults nor f false answers make it carry anything.

**Cost.** 32 bytes from each peer for each slot compared, at most 256 slots in 0.2 seconds. That is normally one or two requests for each stream. If at most f members that stay are in reach, it covers all since the next one was,
in the background. In a group with liars a member hands over 0.2 seconds later, or up to three if a peer does not answer. The folder has a new note, `uncompared`; one without it opens as before. The wire is unchanged.

**What is left.** In a group with liars, a member that has handed over can carry nothing. It waits three seconds for the last f answers, and compares about 3,800 slots with each peer in that time. A difference that shows only later stays a split.
So does one in a slot that the member has pruned by then, or of which its peers have no digest left. Waiting for all would let a silent liar keep every member from handing over. Believing one peer's digest
would let one liar make every member carry its last lines at each change. Neither was built.

**Tests.** `test_nor_another_value_to_a_member_that_was_ready_for_the_seal_and_never_heard_of_it` and the last in `tests/controller/test_sleepers.py` at b61f0fd, the last in
`tests/controller/test_open_limits.py` at b61f0fd, and `tests/controller/test_comparisons.py` at b61f0fd.
What is left is `test_and_if_only_one_does_while_the_liar_stays` there, and is expected to fail.
