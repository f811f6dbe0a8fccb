# A withdrawal takes plans out of answers that its dry run and its alarm do not list

Status: open

Rank 3. Found by the testing of the fixes for requests.

**How it showed.** 0.6.0 answers a request on a network, and the cluster is upgraded. For the new checker's build, the dry run lists no request, and the withdrawal's alarm says "0 answers relied on it". The answer goes from 5 plans to none.

**Cause.** A plan now falls with the builds that priced it, and an upgrade prices the earlier answers' plans again. `withdrawals._relying` reads only the builds of proofs, and not `IndexedPlan.builds`.
