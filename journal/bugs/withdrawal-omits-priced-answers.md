# A withdrawal takes plans out of answers that its dry run and its alarm do not list

Status: fixed

Rank 3. Found by the testing of the fixes for requests.

**How it showed.** 0.6.0 answers a request on a network, and the cluster is upgraded. For the new checker's build, the dry run lists no request, and the withdrawal's alarm says "0 answers relied on it". The answer goes from 5 plans to none.

**Cause.** A plan now falls with the builds that priced it, and an upgrade prices the earlier answers' plans again. `withdrawals._relying` reads only the builds of proofs, and not `IndexedPlan.builds`.

**Fix.** The listing also reads the index of plans, and names the answers that hold an entry that the build priced. An entry that is priced again keeps a note of its earlier builds, so the list stays whole.

**Tests.** `test_a_withdrawal_lists_the_answers_that_its_build_only_priced` in `tests/coordinator/faults/test_what_falls.py`.
