# `status` called a coordinator of another ledger the standby, and a saved request could not be repeated

Status: fixed

Rank 3. Both were found by independent tests of the ledger's restores and upgrades.

**How they showed.** A coordinator that was left running through a restore was listed as `standby`, and never took over. A `PUT` that repeated a request of 0.7.0 got a 400 after the upgrade, if its network listed a link twice.

**Cause.** `status` took any coordinator that answered for the standby. A question was read by today's rules before anyone looked for its id.

**Fix.** `status` also asks for the peer's ledger, and warns if that is another. A question that is refused is first compared with the request that has its id.

**Tests.** [test_after_upgrades.py](../../tests/coordinator/faults/test_after_upgrades.py)
