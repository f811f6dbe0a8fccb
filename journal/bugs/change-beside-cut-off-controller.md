# A rollout signs a change beside a controller that is cut off, and stops the group

Status: fixed

Rank 2. Found by the independent test of the operator's tools of 0.9.0, on real processes.

**How it showed.** One of seven controllers under `crash:3` reached no peer, but still answered its operator. A change was signed, after which the six others sent only alarms. Under `byzantine:1`, `--renew` took a group of four outside its model in the same way.

**Cause.** The guards counted those that were silent or called themselves not up. One that is cut off calls itself up.

**Fix.** A controller is absent if it is silent, or if its own report shows no quorum of its peers. Every guard uses that one set. Accusations still count for nothing, since a Byzantine member could otherwise block its own replacement.

**Test.** The `cut_off` cases in tests/fleet/rollout/test_guards.py.

**The second testing** found the same with one link down between two running controllers. One of its ends now counts as a fault, if both say so, and a change is blocked if an end needs the other for a strong set. Tests: the two with `link_that_is_down` in their names.
