# Receipts let a command be a `delivery` twice

- **Found by:** An independent test of [the receipts](../controller/receipts.md), on real processes.
- **How it showed:** After one lost disk, a command was carried out again: in a pair, after a closing in a group of three under `crash:2`, and after a member had gone back to release 0.9.0. The simulator showed the same after a replaced device had run again, after two peers had been restored from copies, and in a pair whose command left before the partner's first word (seed 78000878).
- **Cause:** Each time a witness vouched for a receipt that was too low. Its member had been a quorum alone, had run a release without receipts, or had had its receipt overwritten under its earlier key.
- **Fix:** A witness compares a lone member's receipt with its own, keeps receipts by key, and stops calling one whole when its member runs an earlier release or its own folder is a copy. A closed epoch proves nothing if its quorums could all fail.
- **Test:** The last five cases of `testbed/streams/cases/receipts.py`, and `test_a_pair_repeats_no_command_that_was_sent_before_the_partners_first_word`.
