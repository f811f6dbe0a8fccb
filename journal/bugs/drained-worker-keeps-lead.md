# Drained workers kept a cut-off coordinator in the lead

Status: open

Rank 2. Found by the testing of the cluster under load.

**How it showed.** One worker of two was drained, and the other was cut from the active coordinator alone. A request stayed queued, with no `delay`, until the cut was healed after 60 s.
With the drained worker stopped, it was answered in 11 s.

**Cause.** `Workers.fit` includes draining workers, so the standby takes them to be working for the active coordinator.
