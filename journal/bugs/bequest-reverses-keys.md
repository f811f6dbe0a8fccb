# A removed member's hand-over puts a new key's settings before the old key's

Status: fixed

Rank 1. Found in the testing of the fixes to removals, by `journal/bugs/scripts/removals/changes_walk.py` at 3b2959cd. Release 0.6.0 has it too.

**How it showed.** In a pair, b has `breaker7=closed` confirmed, gets a new key, and has `breaker7=open` confirmed. Then c replaces b while a is down for 5 s.
Member c fetches both from b, and delivers `open` and then `closed`. If a runs, the order is right. The walk shows it for three under `crash:2` as well.

**Promise.** docs/limits.md excepts only the case in which "only absent members hold an old key's broadcasts". Here the holder is connected, and serves them.

**Cause.** `succession._ends` counts only `Named.vouchers`, and a removed member has no bit there. So the old key's inherited head is not waited for.

**Script.** `journal/bugs/scripts/removals/bequest_reverses_keys.py` at 3b2959cd.

**Fix.** A removed member's word counts there as far as it did before its removal. If the old key's epoch is closed, the first delivery waits until the removed member has been heard about the past.

**Test.** `test_a_names_keys_stay_in_order_when_only_a_removed_member_serves_them`.
