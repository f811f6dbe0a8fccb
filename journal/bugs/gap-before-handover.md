# A broadcast that follows a gap at its only holder reaches nobody else

Status: fixed, but while a dead or lying origin is still a member

Rank 2. Found by the [widened simulator](../testing/controller-simulator.md), in the redesign of epochs and catch-up.

**How it showed.** Four members run `crash:3`, so one is a quorum. One is cut off, confirms its lines alone and prunes the first of them. The group moves to
`byzantine:1`. The others never get the lines that it still holds, nor a `missed`. It shows them as `behind`, and warns.

**Cause.** A parcel lands only in the next slot of its stream, and the slots before it are gone. With liars, one peer's word is too little for a skip.

**Fix.** A member that has not handed over is believed about what it has pruned, as far as the origin's signature goes. The others report that as
`missed`, [all or none](gap-told-to-one.md), and it carries the rest. That holds for its own broadcasts, and for those of a removed member if none of n - f members offers the next slot.
So removing a dead origin closes the gap. Until then the holder warns. An origin that is back without its disk closes it too: it skips what that disk never
accepted on the holder's word, and the others then follow its report (changing seed 219614; `tests/controller/test_void_slots.py` at b61f0fd).

**Why not while the origin is a member.** Take a and b, cut off together under `crash:3`, and a change to liars while both are away.

- In one run a is dead. b is correct, has pruned slots 0 to 8, and shows slot 9.
- In the other a is correct, holds all ten slots, and is only switched off. b lies, and sends the same bytes.

The others hear the same for as long as a stays off, which may be any time. If they ever skip, or deliver slot 9, then in the second run a liar has
made a correct origin's lines `missed` or put them out of order. If they never do, the first run splits. Only the operator can say that a will not return.

An origin that has turned liar and stays silent looks like the one that is switched off. The simulator fails on that, in changing seed 210263 on 0f7fc0f.

The first model need not be one of crashes. In scheming seed 10502050, on 4c3ef94 and d119753, the group goes from `byzantine:1` to `byzantine:2`. Of the three members that confirmed the lines, one is removed,
the origin dies, and the third has pruned 14 of 30. Once the origin is removed, all others report those 14 as `missed` and get the rest.

No proof that b could show would help. All that b has from a is the same in both runs, since a cannot know how long b's history is, and whatever b signs a liar can sign.
Pruning only what others have would end the first run, but under `crash:3` a and b must go on alone for any time, with a bounded history. The newer history
[no longer makes such a gap](sleeper-prunes-its-lines.md) at a holder that returns.

A liar can reach the same state with a gap of its own that [one member has skipped](skip-that-never-spreads.md) before more liars are allowed. Agreeing on the gap in a parcel, which
could be carried on, would close that way. It was not built, since the liar can as well flood two members until they have pruned.

A liar that claims to hold the next slot also keeps the gap open, until it is replaced: it looks like a correct holder that is slow.

**Tests.** `test_what_the_only_holder_has_not_pruned_reaches_a_group_with_liars` in `tests/controller/test_sleepers.py` at b61f0fd. In
`tests/controller/test_lone_pruner.py` at b61f0fd, the three that follow `outlive_the_origin` are the removal, the first run, which is expected to fail, and the second.
The liar's own gap is expected to fail in `tests/controller/test_endorsements.py` at b61f0fd.
