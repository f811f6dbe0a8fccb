# The approver's page describes the installed plan as if it were the new one

Status: fixed

Rank 1. Found by reading the pages in a browser, at ad3b774f.

**How it showed.** On a change from one liar to one crash, the header said that the protocol relies on the origin's signature, which held only for the installed one. Blocked groups came after the last page.

**Cause.** The reasons for an epoch are about the installed one, and were printed as the new one's description.

**Fix.** They have a paragraph of their own, which says so. Blocked groups come first.

**Test.** `test_the_approvers_page_says_which_plan_a_reason_is_about_and_begins_with_blocked_groups` in tests/fleet/rollout/test_guards.py.
