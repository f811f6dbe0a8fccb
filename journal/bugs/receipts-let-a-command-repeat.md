# Receipts let a command be a `delivery` twice

- **Found by:** An independent test of [the receipts](../controller/receipts.md), on real processes.
- **How it showed:** After one lost disk, a command was carried out again: in a pair, after a closing in a group of three under `crash:2`, and after a member had gone back to release 0.9.0. The simulator showed the same after a replaced device had run again.
- **Cause:** Each time a witness vouched for a receipt that was too low. Its member had been a quorum alone, had run a release without receipts, or had had its receipt overwritten under its earlier key.
- **Fix:** A witness compares a lone member's receipt with its own, keeps receipts by key, and stops calling one whole when its member runs an earlier release. A closed epoch proves nothing if its quorums could all fail.
- **Test:** The last four cases of `testbed/streams/cases/receipts.py`.
