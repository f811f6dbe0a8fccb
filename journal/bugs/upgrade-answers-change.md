# After an upgrade, ended answers changed when another replica took the lead

Status: fixed

Rank 1. Found by the testing of the operator's tools, on release 0.4.0.

**How it showed.** A follower that was upgraded at another entry was elected while it still copied the leader's state. Up to 6 of 12 answers changed
for good. `up`, `down` and `up` were enough.

**Cause.** Such a follower acknowledged entries and could stand, and then applied them to its own state. Old entries also did not replay quite as
their release had applied them.

**Fix.** A follower takes no entries until it has the leader's basis. So a log that ends in a view goes with that view's basis, and the first commit
fixes it. A cold start prefers the last leader, which also covers a folder that 0.4.0 left in mid-upgrade. Each entry now tells the catalog its
format, and logs recorded from 0.4.0 must replay to the same rows. The simulator showed the fault in 17 of 200 seeds before, and in none of 600 after.
`journal/bugs/scripts/operator/upgrade_answers_change.py` at 3b2959cd and `journal/bugs/scripts/operator/upgrade_under_kills.py` at 3b2959cd try it
on real processes.

**Tests.**

- `test_after_an_upgrade_every_answer_comes_from_one_basis` in [test_simulation.py](../../tests/ledger/replication/test_simulation.py)
- `test_the_logs_of_format_4_replay_to_the_same_outcomes_and_rows` in [test_replay.py](../../tests/upgrade/test_replay.py)
- `test_it_gives_the_same_answers_while_replicas_are_killed_in_mid_upgrade` in [test_folders.py](../../tests/upgrade/test_folders.py)

**Costs and choices.** The format is 5. After an upgrade the ledger answers nothing until three replicas share a state, which can take a copy of it.
Naming the basis in a log entry was rejected, since one lost disk could then hold the only such state. So was a frozen copy of the old catalog, at
about 2,000 lines for each format.
