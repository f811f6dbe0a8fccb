# A check waits for ever though enough workers are back

Status: fixed

Rank 2. Found by the testing of [the removed time limit](shortage-of-hosts-is-the-verdict.md#no-time-limit), which caused it.

**Promise.** A fault may not keep a sharded check from ending while enough workers reach each other.

**How it shows.** The script (`journal/bugs/scripts/operator7/enough_workers_never_tried.py` at 3b2959cd). Three of four workers die during a check that fits in three. Two come back, one after the other.
After eleven minutes the check still says that it needs four. If both come back together it is verified in 8 s, and 0.6.0 verifies it after ten minutes.

**Cause.** After two fills, `borrow_more` (worker/borrowing.py) waits for nine tenths of the workers. That count no longer shrinks.

**Fix.** It holds out for nine tenths for a minute, and then tries any number above that which it last kept. The time doubles at each use, so two large checks cannot keep splitting the hosts.

**Cost.** A check may fill its shards a few more times.

**Test.** `test_a_check_that_has_twice_filled_its_shards_tries_more_hosts_though_some_never_return` in `tests/worker/test_proving.py`.
