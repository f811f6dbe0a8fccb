# The searches dropped right candidates that rely on a `relay` taking an empty lock

Status: fixed

Rank 3. Found by a reading of the project's own records.

**How it showed.** We built an example of six nodes, `CROSSED_RELAYS` in [support.py](../../tests/search/support.py). Two nodes each relay one trigger and send on the other's word.
The checker verifies it, and both searches refuted it on every seed.

**Cause.** An attack spread each value by itself, and let a relay pass any lock. But a relay takes an empty lock, so it must wait while that is meant for the other value. Two relays can
wait for each other, and then no run matches the attack.

**Fix.** If an attack has such relays, both values are run together with that waiting, as the checker does. It counts only if the watched value gets as far. This is in the role search's
attacks and probes, and in the walk's pool, probes and proof.

The example also showed that the role search called a relay floodable if the liars could meet each of its tests alone. It now asks whether they can meet both at once.
The walk still writes such a relay as a `send`, so it does not propose one.

**Cost.** The search screens 2 to 9% fewer candidates a second. After 3 CPU-seconds, the mean over ten seeds of its cheapest protocol was 48.4, 61.4 and 126.2 messages, against
47.3, 61.8 and 125.4 before (`byzantine:2` at n=9 and 12, `byzantine:3` at n=13, on a busy machine).

**Tests.**

- `test_a_candidate_that_relies_on_a_relay_taking_an_empty_lock_passes` and `test_a_relay_that_needs_two_different_liars_is_not_floodable_by_one` in test_screens.py
- `test_a_walk_proves_a_net_that_relies_on_a_relay_taking_an_empty_lock` in [test_nets.py](../../tests/search/sizes/test_nets.py)
