# One liar keeps a returning member from ever skipping

Status: fixed

Rank 1. Found by the testing of controllers against liars.

**How it showed.** With four members, the liar raised its report by one, twice a second. The returning member never skipped what both
correct peers had pruned, so it never voted, and an alarm was delivered nowhere.

**Cause.** A skip needed two stalls in a row, and any rise in any peer's report began the count again.

**Fix.** `machine/skipping.py` decides from who may hold the next value. If nobody does, the member skips at once. Each peer that claims to
has ten seconds, and one that has not listed its streams has three. Only values that arrive earn more time, at 64 KiB a second, or 8 where a
correct peer must be among the holders. The clock runs only while the member hears n - f - 1 peers, and time comes back at a tenth of that
rate.

**Cost.** A liar or a dead peer that claims the values delays a skip by ten seconds, where it was two. In a group with liars, the only
holder is passed over if it supplies less than 64 KiB a second, because nothing tells it from a liar.

**Tests.** In `tests/controller/test_catching_up.py` at b61f0fd: `test_a_liars_rising_reports_do_not_put_off_a_skip`,
`test_a_liar_that_alone_holds_old_values_cannot_trickle_them`.
