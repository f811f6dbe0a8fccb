# New files that arrive just after a payload make a member deliver a line that it no longer has

Status: fixed

Rank 2: the member stops, and calls its folder damaged. Found by the [simulator](../testing/controller-simulator.md), in scheming seed 4036279 on 499450c.

**How it showed.** A member that is catching up on a sealed epoch gets a large payload, the next files and another witness, all before its next step.

**Cause.** The change dropped the slot's instance and its payload, and the witness opened a new instance. The step then decided the old candidate there, which still said that it had the payload.

**Fix.** A payload that has arrived counts only if its candidate is still in the slot.

**Test.** `tests/controller/test_fetch_at_a_change.py` at b61f0fd.
