# Search clocks ran on while the coordinator failed in every plan

Status: fixed

Rank 1. Found through a programming error in an earlier build.

**How it showed.** Loose requests ended `none-found` although no worker had been given their proofs.

**Cause.** Time was charged before each plan, whether or not the last one had reached its end.

**Fix.** Time is charged only after a plan that ended.

**Tests.**

- `test_no_clock_runs_while_plans_fail` in [test_trouble.py](../../tests/coordinator/faults/test_trouble.py)
