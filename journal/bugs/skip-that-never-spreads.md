# What follows a skip at one member stays with it, even once its origin is removed

Status: fixed, but while a lying origin is still a member, which is [gap-before-handover](gap-before-handover.md)

Rank 1: a split with no warning. Found by testing the neighbours of [gap-told-to-one](gap-told-to-one.md). Shown in simulated time only.

**How it showed.** One member skips the end of a liar's stream, and delivers a value that comes after those slots. The others never do.

- Removed members have told a sleeper of the gap, with void keys.
- Or the gap had n - f endorsements at that member alone, and a second change removed an endorser or allowed more liars.

**Cause.** `Streams.is_doubted` took every stream that ends in a skip, and that too few peers report, for made up. No seal waited for it, no peer was told of it, and health ignored it.

**Fix.** A skip is not doubted if it was endorsed, or if its origin is removed. A seal then waits for it as for any pruned history, the holder is believed about a removed origin,
and until then it warns. An endorsement stays on disk for that.

**Cost.** A `missed` that void keys have caused in a removed member's name reaches the whole group.

**What held.** A lost disk of an endorser or of the holder, a second change at any moment of a true gap, and liars that endorse more, less, or another gap to each member.

**Tests.** `tests/controller/test_endorsements.py` at b61f0fd
