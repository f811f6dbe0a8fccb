# A member skips what one connected peer still holds

Status: open

Rank 3. Found by the [simulator](../testing/controller-simulator.md), in steady seed 1006113 on 4db3d9b. Shown in simulated time only.

**How it showed.** Six members run `byzantine:1`, with two open slots and room for one large payload. One lags while an origin keeps sending. Only that origin, which has
the longest history, still holds what it lacks. It uses up its time, and the member reports those lines as `missed`. In steady seed 253828 on 236202b the only holder is not
the origin, and every uplink is slow.

**Cause.** Probably this: a holder that may lie earns time only by supplying more than the others prune meanwhile, and these limits let it supply one value at a time.

**What was tried.** Nothing yet. Without that rule, a liar could keep a member behind for as long as the load lasts.

**Test.** [test_open_seeds.py](../../tests/controller/test_open_seeds.py), expected to fail.
