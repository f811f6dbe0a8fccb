# A second `--renew` left leaked keys valid

Status: fixed

Rank 2. Found by the testing of the operator's tools.

**How it showed.** During an unfinished renewal it replaced one key, and said that all were new.

**Cause.** It was treated as `--continue-keys`.

**Fix.** It makes every present key due.

**Tests.** `test_a_second_renewal_replaces_the_keys_that_the_first_had_made` in `tests/fleet/rollout/test_restored.py`.
