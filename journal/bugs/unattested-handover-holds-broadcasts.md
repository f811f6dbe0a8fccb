# A member sends nothing ordinary while it waits for removed members that have stopped

Status: open

Rank 2. Found by the simulator.

**How it shows.** Removed members hand over and stop while another member has lost its folder. Too few are then left of those that heard them. The member sends only urgent broadcasts until it is attested.

**Cause.** Its start needs answers from the earlier group, and believes only an honest set that a removed member has handed over.

**What was fixed.** After ten seconds, one peer's word lets it send early. Confirming and the advice to close still wait. A liar's word does too, so the limits of early broadcasts then apply.

**What failed.** Sending with no such word at all. The removed member may then only be cut off, and alone know the key's last run, so an older setting could win after the clocks went back. `test_a_start_learns_what_only_a_removed_member_knew` forbids that. So the wait stays if all that heard the handover have lost their folders.

**Tests.** `test_only_confirming_waits_for_a_handover_that_too_few_attest`. Its case in which nobody is left is expected to fail, and so is hard seed 351000122. In hard seed 371001482, which has not been traced, confirming also waits for removed members.
