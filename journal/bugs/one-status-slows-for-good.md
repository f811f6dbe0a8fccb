# One status from a liar makes every later tick dearer

Status: fixed

Rank 2. Found by the testing of controllers with Byzantine members, on ad3b774f.

**How it showed.** After a liar had claimed a batch in each of 1,280 streams, an alarm took 108 ms of a member's processor in place of 4 ms, even once the liar was dead.

**Cause.** Every round of every tick weighed each count of a first status that the member had yet to reach. A false count is never reached.

**Fix.** A count is weighed again only when its row changes, or when links or epochs do.

**Test.** `a_liars_false_counts_cost_no_later_tick` in `testbed/streams/cases/withholding.py`, with its mutant.
