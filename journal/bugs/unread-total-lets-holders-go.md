# A new member lets the removed holders of old history go, and never gets it

Status: fixed

Rank 1. Found by the simulator's fresh seeds (`--relapses`, 710001201).

**How it showed.** Under `byzantine:1`, one of four upgraded members lies, and two correct ones are replaced. One of those is cut off just after it has told the new members how much history from before 0.6.0 it has.
When both come back as removed members, the new ones answer `Taken` without reading their lists. The history is left with one correct member, whom nobody can believe alone.

**Cause.** A new member reads a removed member's list only if too few stand behind what some member says that it has. It counted every total that it had heard, also that of a member which had since been removed, or whose list had brought nothing.

**Fix.** `Imported.needs_witnesses` counts only the totals of present members, and only while some member's list is being read. After that, only what it has got counts.

**Cost.** A new member that lacks such history, and is reading it from no member, hears the removed ones at once. What they list must still have an honest set behind it.

**Test.** `tests/controller/simulation/test_removed_witnesses.py`.
