# Void keys make a sleeper skip a value that waits at all members

Status: fixed, unless the sleeper skips before it learns of the seal

Rank 2: it takes more removed liars than the sleeper's epoch allows. Found by the [simulator](../testing/controller-simulator.md), in scheming seed 4013598 on c44afa0.

**How it showed.** All members hold a liar's value that [waits for ever](waiting-value-blocks-skip.md). Removed members tell a sleeper that they have pruned it, and the sleeper alone skips it.
What it then hands over waits for that slot at the others, and so does all that it carries later. It and the rest show each other as `behind` for good.

**Cause.** A seal took back what void keys had said only of the slots that the member had not taken.

**Fix.** It does so for all that the member has not delivered.

**What stays.** A sleeper that hears only void keys for six seconds skips before any seal can reach it. It can then deliver a value of the liar that follows that slot, and the others never do.
The skip would have to spread. The others believe one member about a removed origin's gap only if none of them holds the slot, and here all do. A rule that also believes it about
a value that waits was not built or tried. It must not let a liar skip a correct member's line that only waits for a slow stream.

**Tests.** The two that call `tell_a_sleeper_that_it_is_pruned`, in [test_void_slots.py](../../tests/controller/test_void_slots.py). The second is expected to fail.
