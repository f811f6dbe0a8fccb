# After the upgrade, the atlas never lists a network that was rewritten as the changelog advises

Status: fixed

Rank 3. Found by the independent record of the cluster's clients in 0.9.0, on real processes.

**How it showed.** A labelled request of 0.8.0 named a site in a unit. Asked again with the nodes listed, it was answered, but the atlas had no such network.

**Cause.** Both files have the same problems, and so one row. A labelled request keeps that row, and the atlas skips an outdated one.

**Fix.** From format 10, an outdated request keeps no row.

**Test.** `test_a_request_whose_meaning_has_changed_does_not_hide_its_successor_from_the_atlas` in tests/upgrade/test_regions.py.
