# The judge of `chaos` missed a lost verdict that a repeat had put back

Status: fixed

Rank 1. Found by the planted case "trusting a second sync", which failed now and then.

**How it showed.** Acknowledged verdicts were lost, and promise 2 was said to hold.

**Cause.** A batch with two copies of the verdict named its key as repeated, and a repeat with no reply named nothing. Besides, in one run of five the
single power loss took only a request, as no verdict was at risk.

**Fix.** The judge counts each copy, and demands that verdicts stand in the order of their acknowledgements. `failed-syncs` ends in a power loss three
times. The planted case is unchanged.

**Test.** Two tamperings in `tests/chaos/test_run.py`, and `tests/chaos/test_planted.py`.

**Cost.** The fault takes about 15 s longer.
