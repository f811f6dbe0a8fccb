# A liar's old id is a second delivery after a lost disk

Status: fixed if the peers have delivered the first copy; open if only the lost disk had it

Rank 2. Found by the simulator, on release 0.4.0.

**How it showed.** A member loses its disk, misses a liar's pruned broadcast, and gets the same id again as a `delivery`.

**Cause.** Nobody has the id any more, and a liar's ids need not rise.

**Fix.** In a group with liars, each connection begins with the highest id of each flow (`machine/old_ids.py`). A member that may have lost a disk keeps the
highest that more peers say than can lie. Once it has skipped in that flow, any id up to there is `replayed`. A liar cannot raise that for a correct origin.
It needs as many correct peers that had the first copy to have connected.

**Why the rest has no fix.** Under a crash model, f alone delivers a broadcast of g, and loses its disk. The group moves to liars, and g sends that id.

- In one run that is so, and g lies. The broadcast must not be a `delivery` at f.
- In the other g is correct. It accepted the broadcast after f had gone down, and f has never had it.

No disk and no correct peer holds anything that differs. An id cannot show that it was made after f's start, since an origin gives it out alone. So
only calling every broadcast `replayed`, for ever, would cover the first run. The liar gains nothing, since it may send the payload under a new id.

**Tests.** The last three of [test_open_limits.py](../../tests/controller/test_open_limits.py). The very last is the first run, and is expected to fail.
