# After an upgrade, `byzantine:1,uniform` on a network is still `found` with plans that are not uniform

Status: open

Rank 1. Found by the testing of the fixes for requests.

**How it showed.** 0.6.0 takes the request, and the cluster is upgraded while it is queued. The new release answers `found` with no warning, and 7 of 7 plans fail under `crash:1,uniform`.

**Cause.** Only `submission` tests for an idle `uniform`, and a request's warnings are stored then. Nothing tests a stored request, open or ended.
