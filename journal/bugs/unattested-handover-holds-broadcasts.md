# A member sends nothing ordinary while it waits for removed members that have stopped

Status: fixed, unless every folder that heard the handover is lost, where no fix is possible

Rank 2. Found by the simulator.

**How it shows.** Removed members hand over and stop while another member has lost its folder. Too few are then left of those that heard them. The member sends only urgent broadcasts until it is attested.

**Cause.** Its start needs answers from the earlier group, and believes only an honest set that a removed member has handed over.

The same cause left members `behind` for good, or their broadcasts without a verdict, mostly where a group had changed to a model with liars.

**Fix.** A removed member signs a will, with its heads and the claims that it has saved (`machine/wills.py`). Whoever has all that it lists needs nobody's word, so one correct peer is enough. Removed members pass earlier wills on too.

**Cost.** One new message, which is sent once on each connection for each removed member until the closing, and one row for each.

**What is left.** A removed member stops only once members that cannot all fail have its will. If they all lose their folders, the rest see just what they would if it had only been cut off, and alone knew the last confirmed broadcast. They wait for `rbfoundry attest`.
Sending all the same was tried, and `test_a_start_learns_what_only_a_removed_member_knew` then lets an older setting win.

**Tests.** `tests/controller/simulation/test_wills.py`, and eleven seeds in `test_seeds.py`. In `test_nothing_waits_for_a_handover_that_too_few_attest`, the case in which nobody is left is expected to fail.
