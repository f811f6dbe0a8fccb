# Renaming one of a pair at its address ends all confirmations

Status: fixed

Rank 2. Found by the testing of the operator's tools, on real processes at 2dc7b965.

**How it showed.** The new controller could not listen while the old one ran, and the old one stopped only at the closing, which waited for the new.

**Cause.** The rollout did not ask whether the closing could do without a controller whose address was still taken.

**Fix.** It blocks the change unless the other members are a quorum that cannot all fail, or the old name is gone.

**Test.** `test_a_controller_is_renamed_at_its_address_only_if_the_closing_can_do_without_it` in tests/fleet/rollout/test_guards.py.
