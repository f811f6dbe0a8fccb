# Taking back a mistyped `--new-key` beside a dead member stops the group

Status: fixed

Rank 2. Found by an independent test as a new operator, on real processes.

**How it showed.** With d dead, `--new-key c` was signed in place of `--new-key d`, and given to nobody. The only `--discard` that was accepted gave c a new key, and the group then confirmed nothing.

**Cause.** The next certificate passed over the mistake, and a key that has left can never return.

**Fix.** A mistake that takes a key away is [replaced](../controller/last-gaps-in-changes.md#a-discarded-certificate), so it costs no key. If members had it after all, the operator must now sign once more, after `discarded.json`.

**Test.** `test_a_mistake_that_took_keys_away_is_taken_back_and_stops_no_member` in tests/controller/certificates/test_discarding.py.

The same test found two faults of this release's other fixes, which no release has:

- `keys` refused `--gone` for a member that had died before a closing, and advised that very option. Writing off a dead member stops nobody, so it is signed. The test is `test_a_member_that_dies_before_a_closing_can_be_written_off`.
- A wrong archive's certificate was replaced if it also changed the faults, which blocked its rollout. An upgrade is now always passed over. The test is `test_an_upgrade_is_passed_over_whatever_else_it_changed`.
