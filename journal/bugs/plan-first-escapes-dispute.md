# A plan stays verified when its protocol is disputed, if the plan was proved first

Status: fixed

Rank 1. Found by the testing of the fixes for requests.

**How it showed.** One file is offered on a network of five under `byzantine:1`, and then for n=5 under the same model. The protocol's key is disputed, by a planted audit finding. The plan's key stays `verified`.

**Cause.** `plans.offer` ties a plan only to twins that are already verified. Nothing ties them when the twin is verified later.

**Fix.** A plan is tied to every twin. A dispute crosses a tie once both keys have a pass, also if that pass comes after the dispute. So a key that nobody has checked raises no alarm, and a disputed failure takes out no plan.

**Tests.** `test_a_plan_falls_with_a_protocol_that_was_proved_after_it` and the two after it in `tests/coordinator/faults/test_what_falls.py`.

**Cost.** One or two rows of about 200 bytes for each twin: up to about 600 rows for each key of a plan on 16 nodes.
