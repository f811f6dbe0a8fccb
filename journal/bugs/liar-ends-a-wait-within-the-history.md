# One liar can make members skip confirmed broadcasts that every history has room for

Status: fixed

Rank 1. Found by a reading of the controller, and shown in the simulator.

**How it showed.** Of six members, two had been away and one had lost its folder. Two slow members held 20 confirmed broadcasts, and no history was full. A liar said that they were pruned, and the three reported 16 as `missed`.

**Cause.** [One member's word](wait-at-a-hole-that-one-skipped.md) was enough once the key had signed more than the history divided by the number of keys that the group had ever had. But nothing is pruned until the history is full, and then it is divided only among the keys that use it.

**Fix.** That word counts only if both of pruning's own conditions hold: the batch and what follows it would overfill the waiting member's history, and the key is above its equal part.

**Cost.** If a member with a shorter history has skipped a batch and its other holders are silent, the rest wait in more cases. Health names whom they wait for.

**Test.** `test_a_liar_cannot_make_members_skip_confirmed_lines_for_which_every_history_has_room` in `tests/controller/simulation/test_old_places.py`.
