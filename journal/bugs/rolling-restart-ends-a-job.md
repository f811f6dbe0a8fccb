# A rolling restart could make a check `inconclusive`

Status: fixed

Found by a reading of the rules for sharded checks.

**How it showed.** In the scheduler alone: eight workers that were restarted in turn, each while it held the same job, had that job given up.

**Cause.** Any eight deaths in a row counted.

**Fix.** Some worker must die with the job twice. After seven deaths the job goes back to one of those workers.

**Test.** `test_a_rolling_restart_that_follows_a_job_does_not_end_it` in [test_true_answers.py](../../tests/coordinator/faults/test_true_answers.py).

**Cost.** A deadly job goes on, with rests of 30 s, until one of its earlier workers is free.
