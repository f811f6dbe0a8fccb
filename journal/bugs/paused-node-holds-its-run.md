# With one worker, a paused node holds a live run and its request

Status: fixed

Rank 2: a long wait. Found by the testing of the cluster under faults, and listed among the known issues of 0.8.0.

**How it showed.** A request runs on a cluster of one worker, and one of its live run's nodes gets SIGSTOP for good. In 0.8.0 the answer came over 100 s later, and in 0.9.0 it came 33 s later.

**Cause.** A job that stands still for 4 s also goes to another worker, but there was none. The first copy is kept for 30 s, since a check may hold hours of work. A live run holds a second's.

**Fix.** The worker itself ends a run whose processes have had no CPU time for 6 s, with all of them, and hands the job back. Each further try waits twice as long, so a starved machine still finishes.
That covers a paused node, forker or runner alike. The answer now comes after 10 s.

Two other fixes were rejected. A shorter limit in the coordinator would also count the wait for a slow ledger, and so repeat finished runs. A forker that resumes its stopped nodes would mend only one way of being paused.

**Test.** `test_a_worker_gives_up_a_run_whose_node_stays_paused` in [test_template.py](../../tests/live/test_template.py).
