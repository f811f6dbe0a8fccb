# After a dispute, an answer's next protocol was never run live

Status: fixed

Rank 1. Found by the testing of requests, on release 0.4.0.

**How it showed.** The answer was `found`, and its first protocol had no live run, on an idle cluster.

**Cause.** Runs were ordered only when a request closed. A dispute also cleared every cell's aims, which stopped the idle workers. A restore did both too.

**Fix.** Each dispute, withdrawal, restore and the upgrade start a review of all answers, 256 in each report, which orders the runs that their winners lack
(`catalog/runs.py`). Aims are reset and not removed.

**Tests.**

- `test_the_next_winner_is_run_once_the_first_is_disputed` in [test_runs.py](../../tests/catalog/test_runs.py)
- `test_an_old_answers_winner_is_run_once_it_has_been_proved_again` in [test_runs.py](../../tests/catalog/test_runs.py)
- `test_after_a_restore_idle_workers_search_the_cells_that_were_asked_about` in [test_closing.py](../../tests/coordinator/sizes/test_closing.py)
- `journal/bugs/scripts/jobs/next_winner_never_run.py` at 3b2959cd shows it on real processes. A full disk no longer disputes anything, so it gets its disputes from a planted build. On 0.4.0 all four new winners stay unrun.

**Costs and choices.** The review takes about a minute for each 100,000 requests. Until its run, the new winner shows as not yet run.
