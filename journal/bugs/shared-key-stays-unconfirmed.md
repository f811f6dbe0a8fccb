# A plan is `found`, but its key is `unconfirmed` for good

Status: open, in part

Rank 2. Found by an upgrade of real processes after release 0.8.0.

**How it showed.** A request that lists a site's nodes, to keep a region's old meaning, got the old plan. `show` said not to rely on it, and `export` refused it.

**Cause.** Both files have the same placements, and so share the key. Its only verdict names the file whose meaning has changed.

**Fix.** The key is verified for the network of a standing answer that holds it, or of a later re-check. Audits still pass over the old verdict, and `export` needs `--request`.

**Tests.** `test_a_key_is_verified_for_an_unchanged_network_that_shares_it_with_a_changed_one` in [test_regions.py](../../tests/upgrade/test_regions.py), and the expected failure after it.
