# A liar's old id is a second delivery after a lost disk

Status: fixed if the peers have delivered the first copy; open if only the lost disk had it

Rank 2. Found by the simulator, on release 0.4.0.

**How it showed.** A member loses its disk, misses a liar's pruned broadcast, and gets the same id again as a `delivery`.

**Cause.** Nobody has the id any more, and a liar's ids need not rise.

**Fix.** In a group with liars, each connection begins with the highest id of each flow (`machine/old_ids.py`). A member that may have lost a disk keeps the
highest that more peers say than can lie. Once it has skipped in that flow, any id up to there is `replayed`. A liar cannot raise that for a correct origin.
It needs as many correct peers that had the first copy to have connected.

**Why the rest has no fix.** Take two runs. In both, g starts on an empty disk while it is cut off, accepts a broadcast, and gives out its id. So whatever an id is made of, it is the same in both,
and covers nothing that another member has said. f loses its disk, starts, and from then on passes its position.

- In one run g is correct, and accepts it after f's start. f has never had it, so it must be a `delivery` there.
- In the other g has made it earlier. Under a crash model f alone delivered it, before it lost the disk. The group moves to liars, and g sends that id. It must not be a `delivery` at f.

g sends the same bytes in both, and no disk and no correct peer holds anything that differs. So one of three things must go: accepting while alone, a `delivery` for such a broadcast of a
correct origin, or this case. The first two protect correct origins in ordinary faults. In the third the liar gains nothing, since it may send the payload under a new id.

**Considered.** An id can cover the random names of the lives that its origin has met, which shows that it was made after them. But a member must still decide on an id that covers none, and the
liar's first copy would be such a one.

**Tests.** The last three of `tests/controller/test_open_limits.py` at b61f0fd. The very last is the first run, and is expected to fail.
