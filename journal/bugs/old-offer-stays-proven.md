# An offered file stays `proven` under a region's old meaning

Status: fixed

Rank 1. Found by an upgrade of real processes after release 0.8.0.

**How it showed.** The request had lost its plans, but still called an offered file proven. A check of that file failed.

**Cause.** The view of an outdated request left its offers as they were.

**Fix.** An offer that was proven or beaten is `undecided`, and says to ask again.

**Tests.** `test_an_offered_file_is_not_proven_for_the_changed_network` in [test_regions.py](../../tests/upgrade/test_regions.py).
