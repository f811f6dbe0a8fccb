# What 0.8.0 leaves open

Nothing is half switched. [The known issues](../docs/known-issues.md) list the open bugs, and [the figures](../docs/figures.md) the missed targets. This page has the rest, for whoever works on the code next.

## Goals that were not reached

| Work | What remains | Where to read |
|---|---|---|
| The controllers' rules | Five known issues break a promise within the fault model. One has a one-line fix, but seven members under `crash:3` would then need all seven to confirm after a start. No sweep of 100,000 seeds has passed on one commit, and the exhaustive model has no Byzantine pair. `controller/` has 15,000 lines, against 9,500 | [The refutations](controller/refuting.md), [the sweeps](controller/streams-sweeps.md) |
| A fleet on one machine | Everything but the search takes 31 s of the 45 s target, and live runs are half of that. Release 0.10.0 shares one among groups that differ only in names | [Its accounts](requests/a-fleet-on-one-machine.md) |
| A fleet on 504 workers | The tail is the serial search and proof of a few groups with a lying vendor beside a crash. The command reads its inventory on one core | [Where the time goes](requests/where-the-time-goes.md) |
| Requests without a network | They are no quicker than in 0.7.0. A burst is within 1.2 times of its CPU time | [The burst's roofline](requests/burst-roofline.md) |
| One pipeline | `coordinator/` and `catalog/` have 13,100 lines, against 8,600. Sizes and networks still have their own stopping rules and answers | [What the lines are for](size-of-the-source.md) |
| The library of shapes | It gains about two times, against ten. A cluster's curve rises within 100 plans and then stays level | [Shapes](search/shapes.md) |
| Sharded checks | Machines that die silently every 2.5 s make a check 3.1 times as long. Forty workers that die in bursts were not measured on the final code | [Checkpoints](proof/shard-checkpoints.md) |
| A smaller source | It has 107,500 lines with its C, against 80,000. The top-level packages were not regrouped, since programs import them by name. The cluster has two fault rigs | [What a smaller one would cost](size-of-the-source.md), [why two rigs](testing/last-check-of-0.8.md) |

## Tests that are weaker than they should be

- [The list of promises](testing/promises-of-0.8.md) marks those that no recorder checks, such as `ledger move`, upgrades and `fleet status`.
- The whole test of the IEC 104 bridge is skipped unless `IEC104_PYTHON` names a Python that has its library, whose requirements conflict with the product's.
- No test is known to use 65 to 128 sets of senders in the checker's sweep. The re-checker, which has no such limit, guards each verdict.
- A plan that only just meets a limit on delay or sends can be missed, and has no test of its own. Nor has the hand-over at the end of a task's turn.
- The test of ten cloud regions passes after 5,036 of its 6,000 steps, with a restart rule that was chosen while it failed. Ten of twelve other seeds pass.
- `test_a_stop_answers_every_line_truly_for_as_long_as_the_reader_takes_some` no longer stops a node that still has unsigned lines.
- [The last second reading](testing/review-of-the-last-changes.md) says which judges became looser, and why.

## Leads

- Three of the 14 parts of [the last check](testing/last-check-of-0.8.md#the-final-pass) ran out of time on an overloaded machine. In seed 1735133 an emptied member was not yet `up`, and the record does not show whether it was slow or stuck.
- The rule for when an empty folder is `up` changed last, and its status field `is_witness` has had no independent tester.
- Seed 32021528 of the controllers' simulator fails on ad3b774f too, and is a known issue. Its cause has not been traced.
- Seed 29108367 of the controllers' simulator [fails](controller/streams-last-holes.md#a-seed-that-still-fails), where the judge is narrower than a documented choice.
- No withdrawal can retract an `impossible` that 0.7.0 saved, since it names no build.
- One takeover in nine took 1.9 s in place of 0.3 s after 182,500 workers had come and gone, for no known reason.
- `fleet apply` says "let it stop" of a member that is `--gone`, a dry run with no epochs says how to apply it, and one theorem's message lists the routes over a cut span as several cuts.

## Testing on one machine

With sweeps and benchmarks beside it, the whole suite takes up to twice as long, and the recorders' waits run out. Some regressions show only in `tests/chaos`, so run `test_partial_cuts.py`
after any change to the scheduler or the ledger. One machine's workers cannot outrun its ledger, so only many machines show the ledger's queues. Time the search on a processor without AVX-512 too.
