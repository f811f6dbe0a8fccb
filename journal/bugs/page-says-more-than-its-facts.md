# A signed dossier could show more than its check had tested

Status: fixed

Rank 3, in 0.6.0. Found by a review of the dossier.

**How it showed, and its cause.** The seal covered the visible page, but `check-dossier` tested only the JSON in it.

**Fix.** The check writes the page again from the JSON, and refuses any part that differs. Another release writes another page, so it says that it has not compared them.

**Test.** `test_a_page_that_says_more_than_its_facts_is_refused_though_it_is_signed` in `tests/fleet/rollout/test_statements.py`.
