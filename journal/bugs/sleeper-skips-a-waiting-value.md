# Void keys make a sleeper skip a value that waits at all members

Status: fixed, once every member is connected, unless the value waits for a stream without signatures

Rank 2: it takes more removed liars than the sleeper's epoch allows. Found by the [simulator](../testing/controller-simulator.md), in scheming seed 4013598 on c44afa0.

**How it showed.** All members hold a liar's value that [waits for ever](waiting-value-blocks-skip.md). Removed members tell a sleeper that they have pruned it, and the sleeper alone skips it.
What it then hands over waits for that slot at the others, and so does all that it carries later. It and the rest show each other as `behind` for good.

**Cause.** A seal took back what void keys had said only of the slots that the member had not taken.

**Fix.** It does so for all that the member has not delivered.

**If it has skipped already.** A sleeper that hears only void keys for six seconds skips before any seal can reach it. It can then deliver a value of the liar that follows that slot, and the others never did.
They believed one member about a removed origin's gap only if none of them held the slot, and here all do.

They now also [endorse](gap-told-to-one.md) a gap over a removed origin's value that waits *in vain*: every member is connected, and the value waits, through any others, for itself or for a slot that none of them reports.
No member could deliver such a value, so the skip takes nothing from anyone. The word must come from a member that has not handed over, or whose parcel has yet to land. Health shows both as `behind`, so a liar that is `up` cannot set off what follows.

**Cost.** A liar that is `behind` can have such a value reported as `missed`, where it would have waited for ever, and what follows it is then delivered by all.

**Limits.** While a member is away the others wait, and show the sleeper as `behind`. They must: the absent member may hold the slot that a correct, removed origin's line waits for, and the one that claims the gap may lie.
Replacing the absent member ends the wait. A liar that claims to hold that slot also keeps it up until it is replaced, as in [gap-before-handover](gap-before-handover.md).
The rule leaves out a wait for a stream without signatures, which can end when that epoch is closed.

**Tests.** Those that use `tell_a_sleeper_that_it_is_pruned` or `skip_asleep`, in `tests/controller/test_void_slots.py` at b61f0fd.
