# Beside a Byzantine member and a slow one, a broadcast in a burst ends `unconfirmed`

Status: open

Found by the simulator's seed 60000098, with `--squeeze`.

**How it showed.** Four members ran under `byzantine:1`, with one Byzantine and one behind a slow link. One broadcast in a burst of more than a share ended `unconfirmed`.

**Cause.** Under Byzantine faults an origin paces itself by the stable slots, and those can run a share ahead of its confirmations.

**Fix left to try.** Where every quorum is strong, pace by the confirmations, [as under crash faults](new-starts-outrun-confirmations.md). A trial passed this seed, but had no sweep, and its cost in rate has not been measured.

**Test.** `test_a_liar_beside_a_slow_member_does_not_let_an_origin_outrun_its_confirmations` in `tests/controller/streams/test_known_issues.py` is expected to fail.
