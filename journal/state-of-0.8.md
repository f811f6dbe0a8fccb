# What 0.8.0 still needs

This page lists what is unfinished, and where the remaining steps are. Delete it at the release. Nothing is half switched.

| Work | State | What remains |
|---|---|---|
| The controllers' rules | In use. A pair withstands a lying partner, but for one false `missed` | [The sweeps](controller/streams-sweeps.md) have not passed 100,000 seeds on one commit. The exhaustive model lacks pairs and outranked streams. `controller/` has about 14,900 lines, against a goal of 9,500. Two of 15 runs across sites had a p99 over 150 ms, [for no known reason](controller/streams-speed.md) |
| The ledger's identity | In use | [Open points](ledger/ledger-identity.md). A restart beside two lost machines [still stops the ledger](bugs/two-lost-and-a-restart.md) |
| Whole-group tasks and batches | In use | [The table of where the time goes](requests/where-the-time-goes.md) names what stands in the way: slow proofs, the queue of writes, and spare seeds that each write. No target for a fleet is met. Requests without a network were not made quicker. `coordinator/` and `catalog/` have 12,750 lines, against a goal of 8,600 |
| Live runs | Node processes are kept between runs | They are 1.2 to 1.6 times cheaper, and still [four or five times their roofline](live/kept-processes.md) |
| The library of shapes | Shipped, and a cluster adds to it | [Its targets](search/shapes.md). The curve in `status` has no control, and stayed flat while a benchmark showed a gain of two times. Requests without a network do not use it |
| A plan wherever one exists | [Constructions and two theorems](search/construction.md) answered 196 of 200 drawn requests, before the library | Some tight limits on delay or sends have a plan and get `none-found`, which has no test. [Plans under dense faults with cuts are expensive](networks/cut-links.md) |
| Studies, advice and the approver's page | In use | With the sheet of links and the exports they have about 4,000 lines, against a limit of 3,000. Choosing links among many offers under cuts can take over a minute. No edited workbook has been opened in Excel |
| Lasting at scale | Checkpoints, bounded memory, resumed copies and the hand-over are in use | A sharded check with thick borders misses its target under frequent kills. A dispute's cost was measured at 3 million verdicts, not at 10 or 100 million. Memory and descriptors are bounded, but not flat |
| A smaller source and manual | `controller/`, `coordinator/`, `catalog/` and `fleet/` are regrouped | The source has about 108,000 lines with its C, against a goal of 80,000. `cli/commands` has 42 files. The manual has 92,000 words, and most of its figures are of earlier releases |

## Tests that are weaker than they should be

- The whole test of the IEC 104 bridge is skipped unless `IEC104_PYTHON` names a Python that has its library, whose requirements conflict with the product's.
- `test_a_stop_answers_every_line_truly_for_as_long_as_the_reader_takes_some` no longer stops a node that still has unsigned lines.
- No test has the real limit of 50,000 open requests, and none reproduces the ledger's collapse on the code that had it.
- [The second reading of the switch](testing/review-of-the-switch.md) names what it did not read, and three behaviours with no test.
- These have had no second reader: the learner's judge in `testbed/chaos`, the rule by which a pair [retires a key](controller/streams-retiring.md) with its changed cases, and the deleted test of the scheduler's even share.

## Leads

- A resumed refill knows a file by its name, size, time and inode, and not by its contents. Name, size and time alone once matched on two replicas, and the refill then failed for ever. That fix has had no second reader.
- The script for a full disk that disputes a sound protocol no longer runs, and needs a port.
- An `impossible` that a withdrawn build gave is not retracted. A kept preparation depends on theorems that are in no build, so each upgrade must drop that table.
- `fleet` and `study` have not been recorded as commands under faults, though batches have.

## Testing on one machine

With sweeps and benchmarks beside it, the whole suite takes up to twice as long, and its longest fault test can pass its limit of 900 s. Some regressions show only in `tests/chaos`, so run `test_partial_cuts.py`
after any change to the scheduler or the ledger. One machine's workers cannot outrun its ledger, so only many machines show the ledger's queues.
