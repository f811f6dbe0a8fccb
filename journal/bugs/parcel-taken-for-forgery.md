# A live run took a correct node's parcel for a forgery

Status: fixed

Rank 1. Found by `tests/live/test_storm.py`, once, in a full run of the tests.

**How it showed.** Bracha at n=7 under `byzantine:1,crash:1,uniform` was `violated: integrity`, in an instance of the carry lane. On a cluster that
would have disputed a sound protocol for good. No release had it.

**Cause.** Since the redesign of epochs, a node may carry a value of the sealed epoch in a lane of its own. The audit demanded that each of a correct
origin's instances holds one of its broadcasts.

**Fix.** A parcel's instance is judged against what its origin decided there, and what it holds is judged when it is delivered.

**Test.** `tests/live/test_carried.py`.

**Cost.** None.
