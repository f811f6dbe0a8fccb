# A removed member's alarm is `unconfirmed`, though every member has it

Status: fixed

Found by the simulator's seeds, 6 of 1,800.

**How it showed.** A member of three restarted beside an absent peer, sent an alarm, and was removed. The epoch closed while it was cut off. All delivered the alarm, and its writer was told `unconfirmed`.

**Cause.** A member drains without waiting for verdicts if no strong set is in reach to rank its stream. After the closing it is told nothing that could confirm it.

**Fix.** A removed member drains only once each of its batches has a verdict. The rule that guessed whether one could come is gone, and so is the judge's excuse. Where a third or more may fail, the closing can now wait for an absent member or an `attest`, as any confirmation does. A Byzantine member can cause that wait, but it can already withhold its own signature.

**Test.** `the_last_alarm_of_a_removed_member_is_confirmed_if_every_member_has_it` in `testbed/streams/cases/confirming.py`, with its mutant.
