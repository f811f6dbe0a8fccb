# New members let the holders of the old history leave unread

Status: fixed

Rank 1. Found by the simulator, in relapse seed 960.

**How it showed.** Two holders were removed while they were cut off. The new members heard of the history from before 0.6.0 from one member alone, and rightly took nothing. When the holders returned, they were told that all was taken, and stopped.

**Cause.** A member that had been level with everyone counted as having that history.

**Fix.** A member that joined later reads a removed member's list while some member claims more than an honest set stands behind.

**Cost.** A lying member can thus have a removed key heard about that history, as far as the group believed that key before its removal, until the closing.

**Test.** That seed in `tests/controller/simulation/test_holes.py`.
