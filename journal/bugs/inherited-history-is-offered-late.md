# A new member is `up` without the old history that its partner has just taken

Status: fixed

Rank 1. Found by the simulator, in outage seed 700100562 and relapse seed 700051570.

**How it showed.** Only one of a new pair could reach the removed holder of the history from before 0.6.0. Both showed as `up`, the first died, and the second never got that history, nor a `missed`.

**Cause.** A member said at once that it had taken the removed member, but offered the history only after ten quiet seconds. Meanwhile its peers counted themselves as having the past, and no longer listened to the holder.

**Fix.** A member offers what it has gained as soon as it has read a removed member's list, and so before it says that it has taken that member (`machine/imported.py`).

**Cost.** One more short message to each peer for each such list.

**Tests.** `tests/controller/simulation/test_closing.py` has both seeds and a scripted case.
