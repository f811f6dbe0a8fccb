# A dossier whose page differs from its facts passes with another release

Status: fixed

Rank 3. Found by the design of the dossier.

**How it showed.** The signer changed the page and sealed it again. Any release but the one that the facts named called it complete.

**Cause.** The page was compared only if the releases were equal, and the signer states the release.

**Fix.** It is always compared. If it differs and names another release, the outcome is `incomplete`. See [the decisions](../controller/last-gaps-in-changes.md).

**Test.** `test_a_page_that_its_signer_made_differ_from_its_facts_passes_with_no_release` in tests/fleet/rollout/test_evidence.py.
