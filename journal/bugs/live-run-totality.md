# A live run of a sound protocol is now and then `violated` on totality

Status: fixed

Rank 1. Found by 2,328 blind live runs of sound protocols.

**How it showed.** Bracha at n=7 under `byzantine:2` with seed 8065 ended, in 51 of 300 runs, with one correct node holding an alarm of a liar that
the four others lacked. On a cluster that would dispute a sound protocol for good.

**Cause.** A false alarm. Node 5 had decided the value just before the others sealed the epoch, and would have carried it after `Timing.stall`. But
a run moved only the clocks of nodes that said they were busy, and a node that waits to carry does not. So the audit came before the handover.

**Fix.** Before anything counts as lacking, every honest node's clock passes every timeout, whatever the node says. That costs 16 rounds of orders,
only in runs whose first audit finds something. The seed is then confirmed 300 times in 300.

**Test.** `tests/live/test_carried.py::test_the_audit_waits_for_a_value_that_has_yet_to_be_carried`
