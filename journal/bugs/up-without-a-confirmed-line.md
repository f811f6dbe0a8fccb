# Health hid what a member lacked or held back, if it was not known to be stable

Status: fixed

Rank 3. Found by the [simulator](../testing/controller-simulator.md), in steady seed 61606 and changing seed 101298 on 8a88368.

**How it showed.** An origin lost power just after `confirmed`, and a holder was paused. It then showed a member without that line as `up`. In the other seed a new
member had fetched history that two cut-off members lacked. It could not deliver that, and gave no warning of it.

**Cause.** A peer was `behind` only for what was stable, which is saved up to a quarter of a second late. The warning about a withheld broadcast asked that one of
the member's own links be down.

**Fix.** A peer is also `behind` for what this member has delivered and n - f members lack, or have since reported (changing seed 214312). The warning also comes when enough correct members hold the
value for all to fetch it.

**Test.** `tests/controller/test_true_health.py` at b61f0fd.
