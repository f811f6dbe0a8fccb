# A cheaper find with a slow proof is left out of the answer

Status: fixed, but open for a plan behind one that needs shards. For proofs that need shards it is a limit, and the answer says so

Rank 2. Found by a reading of the project's own records.

**How it showed.** A request that had a protocol allowed the proof of a cheaper find 1 to 10 s of computing, and then closed with the dearer one. At n=16 under
`byzantine:2,crash:3`, a find of 241 messages against 244 needed 7.7 s and was allowed 1 s.

**Cause.** One allowance covered every proof, since some take days and then decide nothing.

**Fix.** A request waits for the end of the proof of each find that fits and that its search had in time, with the re-check, for as long as that proof stays on one worker.
Past 10 s its `delay` says so. A request that a new coordinator inherits counts as having searched.

The minute after which a proof moves to shards is of CPU time. It was first by the clock, so a busy machine, or the low priority of a proof that nobody awaited yet, could
send a small proof to shards and so out of the answer.

**What was tried.** We first waited for sharded proofs too. A default request for n=32 under `byzantine:7,crash:4` then had no answer after ten minutes on three workers. Its
find's space was swept at 48 states a second with a frontier of 11,000, so no limit on memory would have ended it. A request that never ends is worse than a
dearer answer, so a proof that moves to shards keeps the allowance. It goes on after the answer, and shows as `cheaper` if it passes. The same holds for a resized text that needs shards. A wait for hosts counts towards that allowance, since the checks ahead may last for hours.
In one search each of 14 shapes, finds needed shards only at n=22 and n=32.

Any bound on a sharded proof, in time or in states, leaves out the finds just past it, and without one the request above never ends. So a longer allowance would only move the fault.

**Cost.** A request can wait for up to a minute of checking and ten of re-checking for each such find. `--first` does not. The usual wait is unchanged: in three alternating runs of
`benchmarks/mixes.py open burst --unseen` on 32 idle cores, a burst's p99 was 4.5 to 5.4 s before and 4.5 to 4.7 s after. Those runs include the fixes to the search and the drills.

**Tests.**

- `test_a_cheaper_find_is_in_the_answer_though_its_proof_is_slow` in [test_slow_proofs.py](../../tests/coordinator/sizes/test_slow_proofs.py)
- `test_neither_a_wait_for_the_processor_nor_a_long_recheck_moves_a_check_to_shards` in [test_proving.py](../../tests/worker/test_proving.py)
- `test_a_cheaper_find_is_in_the_answer_though_its_proof_needs_shards` in [test_open_limits.py](../../tests/coordinator/faults/test_open_limits.py), expected to fail

## In 0.6.0

The answer now [names the find](../requests/tasks.md), and its proof can be seen and cancelled. The expected failure became `test_an_answer_names_a_cheaper_find_whose_proof_needs_shards_until_that_is_proved`.

The search over crowds then made slow proofs common. With a loose budget at n=24 under `byzantine:5`, its cheapest finds took 10 to 50 s to prove, and the answer came after 15 to 57 s
where 0.5.0 took 5. So under default options, a find that the search could not check in 0.25 s is again awaited only for 1 s of computing for each 5% that it would save. The answer names it,
and it enters the atlas when its proof ends. A request with `--time` still waits for the whole proof. Since one slow proof hid all the dearer finds behind it, spare workers now prove four costs at once.

## In 0.7.0

That allowance is gone again: a timer should not decide what an answer holds. The default request above again takes 15 to 57 s, and `--first` is for those who cannot wait.

On networks such a plan was also dropped without a word. Its proof is now awaited for as long as it stays on one worker, and a warning tells of one that did not. Each such proof costs a minute before it is known to need shards, and a search may have 64 finds, so after the first the rest keep the allowance.
The tests are `test_a_default_answer_holds_a_cheaper_find_that_one_worker_can_prove` and its twin for plans in test_networks.py.

A find that one worker could prove also got no turn behind four cheaper ones on shards, or behind one on a crowded cluster. Proofs on shards now hold up no other, and at most four keep their shards.
That costs a minute for each of up to 32 finds that turn out to need them. Four real searches at n=32 before the change and four with it took 22 to 105 s, and left no proof on shards. The tests are in test_behind_shards.py.

Still open: on a network the shared allowance remains, so a plan whose proof takes longer than that is left out, with a warning. Without it, 64 finds could hold a request for an hour. That file has an expected failure.
