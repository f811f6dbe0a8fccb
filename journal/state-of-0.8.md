# What 0.8.0 still needs

This page lists what is unfinished, and where the remaining steps are. Delete it at the release. Nothing is half switched.

| Work | State | What remains |
|---|---|---|
| The controllers' rules | In use, and the machine with forks is deleted | [The sweeps](controller/streams-judge.md) have not passed 100,000 seeds on one commit, and still find a hole in every 10,000 to 30,000. One is open, and five more seeds are not traced. A pair does not withstand a partner that lies. `controller/` has about 14,500 lines, against a goal of 9,500. Two of 15 runs across sites had a p99 over 150 ms, [for no known reason](controller/streams-speed.md) |
| The ledger's identity | In use | [Open points](ledger/ledger-identity.md). A restart beside two lost machines [still stops the ledger](bugs/two-lost-and-a-restart.md) |
| One request pipeline | In use, at 11,600 lines against a goal of 8,600. Allowances, adapting and the referees' judging still differ between sizes and networks | [The plan](requests/one-pipeline.md), whose next step is to hand out whole groups. A fleet's time and mean price match 0.7.0's, but a burst may be 10% slower |
| A plan wherever one exists | [Constructions and two theorems](search/construction.md) answer 196 of 200 drawn requests | Some tight limits on delay or sends have a plan and get `none-found`. [Plans under dense faults with cuts are expensive](networks/cut-links.md) |
| The origin's signature | In use, and the default of `fleet` | The policy was not trained for it, and the learner's library ignores signed protocols |
| From a spreadsheet to an approved plan | A workbook can have a sheet of links. Rules and traces can be exported | `study`, advice for a group that has no plan, and the approver's page. Rent and links that could be bought are read, and nothing uses them yet. No automated test takes a sheet of links through a search and a rollout |
| The learned library, and lasting at scale | Not begun | |
| A smaller source and manual | The fault tests are in `testbed/`, and `controller/` is regrouped | The other packages, and the manual |

## Tests that are weaker than they should be

- The whole test of the IEC 104 bridge is skipped unless `IEC104_PYTHON` names a Python that has its library, whose requirements conflict with the product's.
- `test_a_stop_answers_every_line_truly_for_as_long_as_the_reader_takes_some` no longer stops a node that still has unsigned lines.
- [The second reading of the switch](testing/review-of-the-switch.md) names what it did not read, and three behaviours with no test.
- These have had no second reader: the deleted test of the scheduler's even share, the rewritten Byzantine member in `testbed/chaos/controllers/liar.py`, the six exceptions in the judge of `testbed/recorders/controllers`, and the cases in `testbed/streams/cases/reviewed.py`.

## Testing on one machine

With sweeps and benchmarks beside it, the whole suite takes up to twice as long, and its longest fault test can pass its limit of 900 s. Some regressions show only in `tests/chaos`, so run `test_partial_cuts.py`
after any change to the scheduler or the ledger.
