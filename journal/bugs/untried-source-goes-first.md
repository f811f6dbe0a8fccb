# A member leaves a quick source for a liar that it has not tried

Status: fixed

Rank 3. Found by the [simulator](../testing/controller-simulator.md), in steady seed 4008102 on 1541a23.

**How it showed.** A member falls a few milliseconds behind in a burst of large lines. It stops asking their origin, which has served it at once, and waits three seconds for a silent liar.

**Cause.** Sources are [ranked by their slowest recent transfer](slow-source.md), so one that has made none, or whose stall has faded, is always the best.

**Fix.** While another source of the payload is known to be quick, such a source has 0.2 seconds to begin (`machine/payloads.py`). That happens once for each payload, and does not
count as a failure, so nothing is given up sooner.

**Cost.** A correct source that is further away may be asked for a payload in vain. A liar that has itself been quick still has three seconds when it falls silent, as a correct source has.

**Tried.** Ranking all that take less than 0.2 seconds the same. A member then stays with one source, and so met [a full quota](no-room-behind-a-waiting-value.md) sooner.

**Test.** `test_a_source_that_has_been_quick_is_not_left_for_one_that_has_not_been_tried` and the two after it, in `tests/controller/test_payload_shares.py` at b61f0fd.
