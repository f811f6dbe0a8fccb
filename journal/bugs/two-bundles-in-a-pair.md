# Two bundles make a pair change rounds without end

Status: fixed

Rank 3. Found by the testing of changes and liars on real nodes.

**How it showed.** 905 rounds in 17 s. A lying partner could also make a member run an unproven protocol.

**Cause.** Each member alone is a quorum, and may correct a bundle that no certificate names.

**Fix.** A member corrects a bundle once for each time that it is given. Where its partner may lie, it runs only a bundle that it was given.

**Tests.** `test_a_bundle_that_only_one_of_a_pair_is_given_costs_one_round` and `test_a_member_runs_no_bundle_on_the_word_of_a_partner_that_may_lie` in `tests/controller/machine/test_mistakes.py`.
