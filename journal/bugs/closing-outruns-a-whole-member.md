# A member takes what a removed key signed after the closing

Status: fixed for a closing that follows the manual

Rank 1. Found by the simulator, in relapse seed 700055591.

**How it showed.** A pair closed as soon as both were `up`. One was restored from an old image, removed, and signed in the closed epoch. The other delivered that as `replayed`.

**Cause.** A member noted that it had everything only in the tick after the one in which it said that it was level. If that next tick brought the closing, it counted itself as lacking the closed epochs, and so believed a removed member about them.

**Fix.** It makes the note in the same commit as the status (`machine/holdings.py`).

**What stays.** A member that is closed before all are `up`, or while a delivery or a handover is still under way, may really lack something. It believes a removed member as rule 10 says, until it has been level with everyone.

**Test.** The seed is in `tests/controller/simulation/test_closing.py`.
