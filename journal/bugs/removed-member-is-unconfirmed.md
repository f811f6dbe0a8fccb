# A removed member's alarm is `unconfirmed`, though every member has it

Status: open

Found by the simulator's seeds, 6 of 1,800.

**How it showed.** A member of three restarted beside an absent peer, sent an alarm, and was removed. The epoch closed while it was cut off. All delivered the alarm, and its writer was told `unconfirmed`.

**Cause.** A member drains without waiting for verdicts if no strong set is in reach to rank its stream. After the closing it is told nothing that could confirm it.

**Fix left to try.** Hold the closing open until the stream is ranked.

**Test.** `test_the_last_alarm_of_a_removed_member_is_confirmed_if_every_member_has_it` in `tests/controller/streams/test_open_bugs.py` is expected to fail.
