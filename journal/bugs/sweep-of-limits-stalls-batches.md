# One batch with many limits on one network held up everybody's batches

Status: fixed

Rank 2. Found by an independent test of 0.10.0 on 240 workers.

**How it showed.** One engineer asked for one network under 5,000 limits on delay. Another's batch of 600 groups, which took 5.6 s alone, had no answer after 120 s, while 85% of the workers idled.

**Cause.** Each review of a request counted the time of every search of its origins, under all limits. All batches shared one queue of reviews, which the sweep kept full. Each report also carried all those searches, in one record for each origin that had no bound.

**Fix.** A review counts the time of its own search. Engineers take turns at reviews. An engineer searches an origin under at most 256 limits at a time, which bounds the record.

**Cost.** A sweep with `--time` takes that time once for each 256 limits, and up to 15 s between two such waves.

**Tests.** The three after `sweep` in [test_rivals.py](../../tests/coordinator/networks/test_rivals.py)
