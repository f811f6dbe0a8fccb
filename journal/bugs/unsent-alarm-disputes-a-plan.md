# An alarm that never left its origin disputed a sound plan

Status: fixed

Found by a review of changes to the controller's start.

**How it showed.** While a bug kept some origins from signing, every live run of plans was `violated: validity`, and a cluster disputed 84 keys.

**Cause.** The calm act held the protocol to every alarm that it had ordered, though no instance of it had begun.

**Fix.** If an origin has begun no instance, what the programs lack is no finding, and the run is `unfinished`. The drills and the instances that did run are still judged.

**Test.** `test_an_alarm_that_never_leaves_its_origin_accuses_no_protocol` in tests/live/test_false_alarms.py.

**Cost.** None.
