# Routes over one hub take time that grows with the square of the groups

Status: fixed

Rank 3. Found by the testing of release 0.8.0.

**How it showed.** Reading 1,500 groups whose routes all pass through one site was stopped after 100 CPU seconds. The script that shows it could pass on a busy machine, since it took that limit for the time.

**Cause.** Each hop of each route looked at every row that ends at the hub.

**Fix.** The rows are indexed by both ends. The same file takes 14 CPU seconds, against 10 with a hub for each group, in single runs on a busy machine.

**Tests.** tests/fleet/inventory/test_circuits_and_figures.py counts the look-ups.
