# A shard took 50 times its `--memory`

Status: fixed

Rank 2. Found by the testing of proofs, on release 0.4.0.

**How it showed.** Bracha at n=32 with `--reduce placements --memory 16` took 800 MiB a shard. It now takes 68 MiB.

**Cause.** A slice expanded thousands of states with thousands of successors each before the backlog was tested. Each range made all the initial states and then dropped
the others'. Placements were listed as tuples, and the director's sample had no bound on one level.

**Fix.** A slice pauses after 4 MiB of successors, or the backlog's allowance if that is less. One state whose successors cannot fit ends the check at its memory limit.
Seeds are filtered as they are made, placements are packed words, and a level of the sample stops at 2 MiB. `steps` is counted for 32,768 placements at a time.

**Tests.**

- `test_a_slice_makes_few_successors_however_many_a_state_has` in [test_keeping_on.py](../../tests/shard/test_keeping_on.py)
- `test_listing_placements_takes_little_more_memory_than_the_list` in [test_bounded_work.py](../../tests/check/test_bounded_work.py)
- `test_costs_are_the_same_in_runs_of_few_placements` in [test_bounded_work.py](../../tests/check/test_bounded_work.py)

**Costs and choices.** The director's sample still makes all the initial states at once, which is at most 128 MiB and one copy. The ring at n=32 under `crash:6`, with
906,192 placements and `--memory 64`, takes 149 MiB a shard where it took 241, so 25 more than the manual's estimate.
