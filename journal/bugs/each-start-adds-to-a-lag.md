# A slow member misses broadcasts of an origin that restarts often and then dies

Status: fixed for ordinary broadcasts where every peer answers a start before the origin signs

Rank 1. Found by an independent test of the first fix for slow members.

**How it showed.** After 14 restarts and a kill of the origin, a connected slow member lacked one or two confirmed files for good.

**Cause.** Each start took the slow peer for one that had just come back, and left itself room for one more batch. The lag grew until only the origin still kept its oldest batches.

**Fix.** When a process first meets a peer, it measures that peer's lag in the earlier streams at once, and leaves itself no such room in the ordinary lane. It signs again once the peer has moved. A first version did so only in a start's first three seconds. That passed the simulated case, and not the real one.

**What is left.** No restart may stop alarms, so the urgent lane keeps that room. And an origin whose strong set is a part of the group can sign before the slow peer has answered. Each start can then still add a batch to the lag, which matters once there have been as many starts as the history holds batches, and the origin then dies.

**Tests.** The case `a_slow_member_outlives_an_origin_that_has_restarted_often`, and its mutant. [test_known_issues.py](../../tests/controller/streams/test_known_issues.py) expects the urgent lane to fail.
