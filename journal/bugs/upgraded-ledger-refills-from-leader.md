# On an upgraded ledger, only the leader lent its state

**Found by** an independent test of the ledger's storage, with `storage/upgraded_ledger_refills_from_leader`.

**How it showed.** On a ledger that came from 0.7.0 or earlier, every empty disk was filled by the leader, and no other replica was tried after a failure.

**Cause.** An empty disk has no basis, so it counted as diverged, and a diverged replica asked only the leader.

**Fix.** It asks the follower that the leader names, and the others in turn, as any replica does. A follower is current only once it has the leader's basis, and a diverged one refuses to lend.

**Test.** The case "of another basis" in `tests/ledger/storage/test_rotten_lenders.py`.
