# Writes waited for followers that were behind in applying

Status: partly fixed

Rank 2. Found by the review of the project's own records, on release 0.4.0.

**How it showed.** With three followers behind, the leader's death stopped writes for 37 s. The guard against that had been removed with its test.

**Cause.** Nothing held bulk back for them.

**Fix.** The guard and its test are back: bulk waits while three followers have 8 MiB to apply. One case is open. If only a follower that is behind
has a log late enough to win, writes wait until it has caught up. It could lead just long enough to hand its log on, which has not been built.

**Tests.**

- `test_bulk_waits_while_three_followers_are_behind_and_other_commands_pass` in [test_slow_followers.py](../../tests/ledger/test_slow_followers.py)
- `test_writes_do_not_wait_for_a_follower_that_is_behind` in [test_open_limits.py](../../tests/ledger/test_open_limits.py)

**Costs and choices.** With three slow followers, verdicts are saved at their pace.
