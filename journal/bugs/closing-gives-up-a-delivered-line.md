# A broadcast that all have delivered is reported as `unconfirmed`

Status: fixed

Rank 3. Found by the simulator (hard seed 31513, and seed 300003632).

**How it showed.** A closing, or a very short history, came between the deliveries and the last receipt.

**Cause.** A member that had dropped a closed epoch's hashes gave no receipts for it. And an origin gave a batch up as soon as it had pruned it.

**Fix.** Receipts leave closed epochs out only if the member has reported a batch there. A pruned batch goes on waiting while a lasting set is connected.

**Test.** Both seeds are in `tests/controller/simulation/test_seeds.py`.
