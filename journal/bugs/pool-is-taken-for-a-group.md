# A script that applies its own proposal signs for a pool of retired units

Status: fixed for names that speak of a pool, and open for others

Rank 1. Found by a review of the manual's limits.

**How it showed.** An unattended run took "Scrapyard" for a group, and `fleet apply` signed its keys.

**Cause.** Until the list of groups is confirmed, nothing asked about any name. A proposal counts as approved by whoever applies it.

**Fix.** A name that speaks of scrap, stores or spares raises a question. A pool that is named like a place has the same bytes as a group, so only a compulsory list could catch it. That would stop every program which proposes and applies as the manual shows, and was not done.

**Tests.** `test_a_script_that_applies_its_own_proposal_signs_for_no_pool` in tests/fleet/inventory/test_confirming.py, whose case "Meadow" is expected to fail.
