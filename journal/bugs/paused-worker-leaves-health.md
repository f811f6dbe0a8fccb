# A paused worker left Health

Status: fixed

Rank 1. Found by the testing of the console in a browser.

**How it showed.** It was gone within 8 s, and the badge stayed "healthy".

**Cause.** The overview listed only workers with a recent poll.

**Fix.** The scheduler keeps those that fell silent without closing their connections, and the status warns of them.

**Cost.** One counts as gone after ten minutes, or when another coordinator takes the lead.

**Tests.** `test_a_paused_worker_stays_in_health` in `tests/web/test_console_faults.py`.
