# Health warned of missed broadcasts falsely, and for ever

Status: fixed

Rank 3, in 0.6.0. Found by the testing of plain use, on real processes, and of limits and guards.

**How it showed.** One `receive` on a full history, or joining a group with one, left the warning until a restart. A later true loss then raised no alarm.

**Cause.** One flag was set by any reader and any skip, and never cleared.

**Fix.** Only the member's own losses since it joined count, and those of the reader with the bookmark. The warning lasts an hour, and each further loss is an alarm.

**Test.** `test_a_visitor_that_finds_history_gone_spoils_no_health` and the next, in `tests/controller/simulation/test_health.py`.
