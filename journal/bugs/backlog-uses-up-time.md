# A timed search in a backlog found none after a quarter of a CPU-second

Status: fixed

Found by the cluster's recorder, whose judge was then loosened to allow it.

**How it showed.** A small mesh with `--time 2` was `none-found` on a crowded cluster.

**Cause.** The clock of `--time` runs on while the search waits for its next turn, and only 0.25 CPU-seconds were owed.

**Fix.** While nothing fits, `--time T` is owed 0.8 T CPU-seconds, which is what one worker with a core to itself gives. Sizes and networks share the rule, and the judge is strict again.

**Test.** `test_a_timed_search_in_a_backlog_gets_its_time_before_it_finds_none` and its twin for sizes in [test_true_answers.py](../../tests/coordinator/faults/test_true_answers.py).

**Cost.** Hopeless timed requests take longer on a crowded cluster: 100 different ones of 20 s need 400 s of four workers.
