# A new member never gets a lane whose joined branch made its window old

Status: fixed

Rank 1. Found by the simulator, in relapse seeds 910000273 and 630000457.

**How it showed.** An origin lost its folder, sent more than a share before it knew its past, and then joined the two branches. After the next change, a new or emptied member stayed `behind` or `recovering`, and lacked the lane's confirmed broadcasts with no `missed`.

**Cause.** The joined branch had made the head's ancestors old, and full histories had dropped them. But a joined branch is no head, so nobody named it again. The new member could not learn that those places were old, and asked for the head's whole window for ever.

**Fix.** A member remembers the joined branch that made the most places old. It hands that over with its heads, also when it is removed, until something else has made the start of its window old.

**Cost.** One more field in a lane's row, which older rows lack. One more header in the handover of such a lane.

**Tests.** The first two in `tests/controller/simulation/test_old_places.py`.
