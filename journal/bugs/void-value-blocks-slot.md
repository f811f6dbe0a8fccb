# A void value that can never be delivered hides the group's value from a sleeper

Status: fixed

Rank 2. Found by the [simulator](../testing/controller-simulator.md), in changing seed 222946 on 1375fd6.

**How it showed.** A member sleeps through a change, and boots with its old files. A removed member that has turned liar gives it a value that names itself as
what must come first. The group has delivered another in that slot. The member gets the newest files, and never delivers that line or the later ones of the stream.
Every member shows `up`.

**Cause.** Reports hold only counts. A sleeper finds a differing value by carrying its own, but carries only what can land.

**Fix.** A member that cannot deliver a slot of a sealed epoch for three seconds asks each peer once what it has there. If more peers than can lie name one other
value, it forgets what it has not delivered of that stream, and catches up as usual.

**What was not done.** Forgetting such values without asking. The member's report may have made one stable, and the rest would then have too few witnesses.

**Test.** `tests/controller/test_void_slots.py` at b61f0fd.
