# Writes waited for followers that were behind in applying

Status: fixed

Rank 2. Found by the review of the project's own records, on release 0.4.0.

**How it showed.** With three followers behind, the leader's death stopped writes for 37 s. The guard against that had been removed with its test.

**Cause.** Nothing held bulk back for them.

**Fix.** The guard and its test are back: bulk waits while three followers have 8 MiB to apply.

Writes also waited if only a follower that was behind had a log late enough to win. It now stands when no fit replica can win, and leads as a caretaker.
It takes no commands, so that its log stops growing, and resigns once a fit follower holds all of it. If it catches up first, it serves.

**Tests.** In [test_slow_followers.py](../../tests/ledger/replication/test_slow_followers.py): `test_bulk_waits_while_three_followers_are_behind_and_other_commands_pass`,
`test_a_follower_that_is_behind_hands_on_a_log_that_nobody_else_has`, and the same in the simulator.
[test_handing_over.py](../../tests/ledger/replication/test_handing_over.py) has it beside a snapshot, an attestation, a restore and an upgrade.

**Costs and choices.** With three slow followers, verdicts are saved at their pace. A hand-over takes a second election. Reports and acknowledgements
have one more field.
