# `fleet` reports a disputed group as `none-found`

Status: fixed

Rank 1. Found by the testing of requests and batches in release 0.8.0.

**How it showed.** A group's plan was disputed while the run waited for another group. The report said `none-found`, and the next run `found`.

**Cause.** The retracted answer was taken as the group's last.

**Fix.** A group on a network is asked for again whenever its latest answer is retracted, which also covers a withdrawal and a restore.

**Tests.** `test_a_group_whose_plans_are_retracted_while_another_is_open_is_asked_for_again` in [test_asking.py](../../tests/fleet/answers/test_asking.py).
