# `--time` and `--max-states` did not bound the work around the search

Status: fixed

Rank 2. Found by the testing of proofs, on release 0.4.0.

**How it showed.** `--time 1 --max-states 1000` ran for 22 s to over 55 s on three legal files. They now take 0.6, 1.3 and 4.4 s on a loaded machine.

**Cause.** The clock started after `steps`, the relevant rules and the sample of orders had been worked out.

**Fix.** One `Deadline` covers the sample, the search and `steps`, with or without shards. `steps` is counted after the search. A search that stopped at a limit gets one
second for it, and one that finished but has no time left is inconclusive. The sample follows no sweep far past `--max-states`.

**Tests.**

- `test_time_runs_out_while_the_orders_are_chosen` in [test_bounded_work.py](../../tests/check/test_bounded_work.py)
- `test_a_search_that_ends_with_no_time_to_count_steps_is_no_pass` in [test_bounded_work.py](../../tests/check/test_bounded_work.py)
- `test_a_stopped_check_does_not_go_on_counting_steps` in [test_bounded_work.py](../../tests/check/test_bounded_work.py)

**Costs and choices.** An inconclusive verdict may have null `steps`. The key and the lists of placements have limits of their own and are not cut short, which is most of the 4.4 s.
A fixed bound on the sample was rejected, since it would change the orders of the protocols that most need sweeps.
