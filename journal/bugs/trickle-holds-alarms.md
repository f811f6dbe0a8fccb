# A liar that trickles holds up a restarted member's alarms

Status: fixed

Rank 2. Found by the testing of controllers with Byzantine members, on ad3b774f.

**How it showed.** A lying source sent one true batch every 20 s, and another again and again. The member had 6 of 101 alarms after 120 s.

**Cause.** Any bytes of the row earned a source time.

**Fix.** Only new bytes of the next body that is lacking earn time, up to the size that its origin has signed.

**Test.** `a_liar_repeats_one_body_to_stay_the_source` in `testbed/streams/cases/withholding.py`, with its mutant.
