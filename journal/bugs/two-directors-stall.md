# A deposed director that is cut off from the coordinators can stall a check for four minutes

Status: open

Rank 3. Found by repeated runs of `test_the_successor_gives_the_verdict` in [test_deposed_director.py](../../tests/chaos/test_deposed_director.py).

**How it shows.** That test usually takes 11 to 21 s. Of 14 runs, one passed after 259 s and another was stopped after 200 s. In the first, the deposed director went on for 248 s, until five ranges had
changed hands 250 times. Its successor then verified the check in 9 s.

**Cause.** Not established. A director that hears no coordinator keeps its hosts, and tries again after it is displaced, under a newer identity. So it can displace its successor. Why ranges then moved about once a second is unknown,
and so is whether earlier builds do the same.

**Fix.** None was tried. A displaced director could wait until a coordinator confirms that it still holds the job.

**Test.** None fails: that one has no limit on time, and the verdict is right.
