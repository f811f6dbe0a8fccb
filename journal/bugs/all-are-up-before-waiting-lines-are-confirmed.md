# All members are `up` while broadcasts that were given during a cut are still unconfirmed

Status: fixed

Found by a second reading of the controller's changed tests, and shown in simulation only.

**How it showed.** A member of four is cut off and given four broadcasts of a share each. The group changes its epoch, and the link mends. When all first show each other as `up`, the second broadcast is accepted but unconfirmed, and two more are not yet accepted. All are confirmed 13 simulated milliseconds later, and a closing at that moment loses none of them.

**Cause.** The later broadcasts wait for room, so they are signed only after the link has mended, and `up` does not wait for them. The test of release 0.6.0 had them accepted during the cut, past that wait.

**Fix.** A member shows itself as `behind` until a quorum has all that it was given while it was cut off.

**Test.** `test_lines_that_were_overtaken_are_confirmed_once_all_are_up` in `tests/controller/simulation/test_coincidences.py`.
