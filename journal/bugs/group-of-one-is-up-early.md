# A group of one shows as `up` before the removed members have handed over

Status: fixed

Rank 1. Found by the simulator (hard seed 630000492).

**How it showed.** Three members became one, which showed as `up`. The operator closed, and a confirmed broadcast that only the other two held was lost.

**Cause.** Only peers showed that wait, and it had none.

**Fix.** A member without peers shows itself as `behind` meanwhile.

**Test.** `test_a_group_of_one_is_not_up_while_only_removed_members_may_hold_a_confirmed_line` in `tests/controller/simulation/test_verdicts.py`.
