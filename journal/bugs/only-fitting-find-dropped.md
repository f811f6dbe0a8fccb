# `none-found` although a fitting plan was found

Status: fixed

Rank 1. Found by the design review of release 0.8.0.

**How it showed.** A loose request had six cheap, slow finds under proof. One with `max_delay` found its only plan at every turn, and got `none-found`.

**Cause.** A problem kept six unproven finds and silently dropped the dearest, whatever each request's limits.

**Fix.** Each set of limits has six of its own. One that gives way is remembered by its costs, and looked for again if the others fail.

**Tests.** `test_anothers_finds_do_not_crowd_out_the_only_plan_within_a_limit` and `test_a_find_that_made_room_for_cheaper_ones_is_sought_again_if_those_fail` in [test_rivals.py](../../tests/coordinator/networks/test_rivals.py).
