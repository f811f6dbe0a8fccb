# In a pair, a clock that is 3 s slow makes a member on an empty folder give up its broadcasts

Status: fixed

Rank 3. Found in the testing of the changes to controllers' starts, by reading the code, and shown on real processes.

**How it showed.** a's clock is always 3 s behind b's. It starts alone on an empty folder, and is given a setting and then an alarm. When b is in reach, the setting is `refused` and the alarm is `unconfirmed`. With equal clocks both are confirmed.

**Promise.** The manual allows that only if something that the lost folder had sent outranks them, or may be delivered after them. Nothing does.

**Cause.** `Settling._keep_time` takes any difference over a second for a clock that was set back.

**Fix.** That of [the fast clock](fast-clock-lets-old-setting-win.md): a clock that never went back does not follow one peer's.

**Test.** `test_a_clock_that_was_always_slow_costs_half_a_pair_no_line` in `tests/controller/simulation/test_clocks.py`.

**Script.** `journal/bugs/scripts/nodes/slow_clock_refuses_in_a_pair.py` at 3b2959cd.
