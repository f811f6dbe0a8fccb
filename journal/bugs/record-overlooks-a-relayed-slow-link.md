# The simulator's record overlooked a slow link on a relayed connection

Status: fixed

Found by the simulator's seed 57003294, with `--squeeze`. The controller was right.

**How it showed.** The judge said that a member had missed a broadcast with no fault since it was sent.

**Cause.** With Byzantine faults and short histories, a member behind a slow link may miss broadcasts. This member's own link to the origin was cut, so its connection was relayed over another member's slow link. The record named only that other member as slow.

**Fix.** It now also names those whose open connections cross the slow link.

**Test.** The seed, in `tests/controller/streams/test_squeeze.py`.
