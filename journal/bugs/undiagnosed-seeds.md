# A member skips values that a connected peer holds, because it has not asked that peer in time

Status: open

Rank 3. Found by the [simulator](../testing/controller-simulator.md), in steady seeds 61158 and 61633 and changing seed 100182 on 8a88368.

**Cause.** A holder's ten seconds run while the member itself is still recovering, or while its request waits in its own slow uplink. They also run for a member of an
epoch without liars, if an older epoch with liars is open.

**Test.** `test_short_histories_break_no_promise_through_a_change` in [test_simulation.py](../../tests/controller/test_simulation.py), expected to fail.
