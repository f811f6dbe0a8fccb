# A member takes what a removed key signed after the closing

Status: open

Rank 1. Found by the simulator, in relapse seed 700055591.

**How it showed.** A pair closed as soon as both were `up`. One was restored from an old image, removed, and signed in the closed epoch. The other delivered that as `replayed`.

**Cause.** A member noted that it had everything only in the tick after the one in which it said that it was level. If that next tick brought the closing, it counted itself as lacking the closed epochs, and so believed a removed member about them.

**Tried.** It makes the note in the same commit as the status (`machine/holdings.py`). That makes the seeds pass, but has yet to be checked on enough others.

**Tests.** Expected failures in `tests/controller/simulation/test_seeds.py`.
