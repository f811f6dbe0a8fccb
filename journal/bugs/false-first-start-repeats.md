# A false first start repeats deliveries

Status: fixed

Rank 1. Found by a reading of the manual's limits, on release 0.6.0.

**How it showed.** A member that was wrongly given `--first-start` gave old broadcasts as `delivery` again, until it met a peer that knew it.

**Cause.** It believed the option once any quorum had answered.

**Fix.** It believes the option only if enough peers have answered to deny it. Otherwise the first broadcasts are `replayed`, also at a true first start. The option still waives the wait before `confirmed`, or a half-installed group could confirm nothing.

**Test.** `test_a_false_first_start_repeats_no_delivery_while_those_that_know_it_are_away` in `tests/controller/simulation/test_starts.py`.
