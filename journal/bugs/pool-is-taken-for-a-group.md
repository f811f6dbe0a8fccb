# A script that applies its own proposal signs for a pool of retired units

Status: fixed

Rank 1. Found by a review of the manual's limits.

**How it showed.** An unattended run took "Scrapyard" for a group, and `fleet apply` signed its keys.

**Cause.** Until the list of groups is confirmed, nothing asked about any name. A proposal counts as approved by whoever applies it.

**Fix.** The first fix raised a question for a name that speaks of scrap, stores or spares, and still does, since a report should not count such a pool either. But a pool that is named like a place has the same bytes as a group. So a proposal now blocks every new group until the list is confirmed, as a direct rollout did already, and `fleet apply` checks the list again. A script that proposes and applies needs one line in the mapping file. Groups that have an epoch, and reports, need none.

**Tests.** `test_a_script_that_applies_its_own_proposal_signs_for_no_pool` and `test_a_proposal_is_not_applied_unless_its_new_groups_are_confirmed_then` in tests/fleet/inventory/test_confirming.py.
