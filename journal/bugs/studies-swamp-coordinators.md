# Many small studies stop both coordinators

Status: fixed

Rank 2. Found by the testing of the cluster at its limits, on separate machines.

**How it showed.** Fifty engineers each sent the four tiny studies that they may. None had ended after five minutes, the lead had changed nine times, and another engineer's request took 41 s. With one core for each coordinator, 0 of 52 ended in 151 s.

**Cause.** The only limit was for each engineer. A coordinator started up to five interpreters for every open study at once, at its own priority. Its loop starved, the standby took over, and it began them all again.

**Fix.** Eight studies run at a time. A study's process has a lower priority than the coordinator, and its steps a lower one again, so that computing cannot starve its calls to the ledger. The same 52 now end in 76 s with no takeover, and the other engineer waits at most 1.6 s.

A plain queue was rejected, since eight studies with hours of `--time` would stall all others. So a run makes way for one that waits, after 30 s for a new study. A later run finds the batch's answers, but computes the rest again. So each of a study's turns is twice its last, which bounds the repeated work. Four places are kept for first turns, and returning studies queue for the other four.

The first version had one set of places, and let a study come back only for one that had been held twice as long as its own last run. A new user's test starved it there, beside eight long studies and a trickle of small ones that kept every run young. The second left places free while returning studies waited, which another such test found. Those now borrow free places, and keep their turn in the queue.

**Cost.** Beyond eight open studies, a new one can wait 30 s for each four long ones before it, and a long one repeats some computing.

**Tests.** [test_places.py](../../tests/study/test_places.py).
