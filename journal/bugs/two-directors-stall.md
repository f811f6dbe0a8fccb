# A deposed director that is cut off from the coordinators can stall a check for four minutes

Status: partly fixed

Rank 3. Found by repeated runs of `test_the_successor_gives_the_verdict` in [test_deposed_director.py](../../tests/chaos/test_deposed_director.py).

**How it shows.** That test usually takes 11 to 21 s. Of 14 runs, one passed after 259 s and another was stopped after 200 s. In the first, the deposed director went on for 248 s, until five ranges had
changed hands 250 times. Its successor then verified the check in 9 s.

**Cause.** Not established. A director that hears no coordinator keeps its hosts, and tries again after it is displaced, under a newer identity. So it can displace its successor. Why ranges then moved about once a second is unknown,
and so is whether earlier builds do the same.

**Fix.** A displaced director now waits until a coordinator lends it hosts again, so one that is cut off cannot displace its successor twice. The test
then passed 30 runs in a row, each within a minute. The stall itself was never traced, so this may not be its whole cause.

**Test.** `tests/worker/test_proving.py::test_a_displaced_director_that_hears_no_coordinator_does_not_displace_its_successor` shows the part that is fixed.
