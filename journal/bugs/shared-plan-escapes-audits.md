# A plan that 0.8.0 proved for a region, and that also answers a file of nodes, escaped audits and new proofs

Status: fixed

Rank 2. Found by a review of the new meaning of regions.

**How it showed.** Audits passed over the plan, `export KEY` refused it, and after a restore or a withdrawal its answer stayed retracted.

**Cause.** Its only verdict names the file whose meaning has changed, and all three worked from that file.

**Fix.** An audit rewrites that file so that each unit lists its nodes, which is what 0.8.0 read. A new proof takes the network of a request that holds the plan, and so does `export`. The new proofs are among the changes of ledger format 11.

**Test.** The three tests of what an unchanged network shares with a changed one, in [test_regions.py](../../tests/upgrade/test_regions.py).
