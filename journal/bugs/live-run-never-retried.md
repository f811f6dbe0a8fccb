# A passing fault during a live run left a winner unconfirmed for good

Status: fixed

Rank 1. Found by the testing of fleets, on release 0.4.0.

**How it showed.** With the workers' folder unwritable for 30 s, or three runs killed, the answer went out unconfirmed, and its group's rollout was blocked for
ever.

**Cause.** Three unfinished runs settled a key.

**Fix.** An unfinished run is handed back and never saved. A request that needs the run stays open, with the reason in its `delay` and in `status`. Winners that
0.4.0 gave up are run after the upgrade.

**Tests.**

- `test_no_number_of_unfinished_live_runs_lets_a_winner_out` in [test_requests.py](../../tests/catalog/test_requests.py)
- `test_a_live_run_that_does_not_finish_is_handed_back_with_its_reason` in [test_setbacks.py](../../tests/worker/test_setbacks.py)
- `test_a_winner_that_format_4_gave_up_running_is_run` in [test_runs.py](../../tests/catalog/test_runs.py)

**Costs and choices.** `search` and `fleet` wait until the fault is repaired. So the script (`journal/bugs/scripts/jobs/live_run_never_retried.py` at 3b2959cd) repairs it while `fleet`
runs.
