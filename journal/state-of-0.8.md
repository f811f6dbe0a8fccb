# What 0.8.0 still needs

This page lists unfinished designs, and where each one's remaining steps are. Delete it at the release.

| Work | State | Remaining steps |
|---|---|---|
| The controller's machine with streams | Built beside the old one, with a simulator, a model, the real runtime in the testbed, and a migration. No node runs it | [The machine](controller/streams-machine.md), [the runtime](controller/streams-runtime.md), [the judge](controller/streams-judge.md), [the migration](controller/streams-migration.md), [the review](controller/streams-review.md), which has four open holes. One of them splits a group. `live/` and `chaos/controllers` are not ported. `testbed/networks/bundles.py` imports from `testbed/controller` |
| The ledger's identity | In use | [Open points](ledger/ledger-identity.md). The large sweep of seeds must be run on the final rules. `ledger move` no longer refuses a fourth move before the first start, which 0.7.0 did. Remembering an incarnation across a restart [lost records and was taken out again](bugs/two-lost-and-a-restart.md) |
| One request pipeline | In use. Allowances, closing, searchers and referees still differ between sizes and networks | [The plan](requests/one-pipeline.md). Waits and prices were compared only on an overloaded machine |
| Routes and cut links | In use | [Plans under dense faults are expensive](networks/cut-links.md). A removed member's exits and `link_bytes` ignore cuts. The checker's and the search's speed were not measured again |
| The origin's signature | Both checkers, keys, theorems and exports | [`search --signed`, the API, `fleet`, bundles and live runs](proof/signed-protocols.md). Live runs do not check signatures yet, so port them to the new machine first |
| A plan wherever one exists | Not begun | Two hops against two liars, and plain rings under `crash:3 or byzantine:2` |

## Tests that are weaker than in 0.7.0

- The ledger's simulator first shows two of its planted errors after about 1,200 seeds, where it took under 250. The cause is not known.
- `test_a_stop_answers_every_line_truly_for_as_long_as_the_reader_takes_some` no longer stops a node that still has unsigned lines.

These changes to tests and judges have had no second reader: the tests of the scheduler's removed rules and its re-aimed planted bugs; the ledger's restored checks and new excuses in `testbed/ledger`;
the enrolment in `test_upgrade.py` and `test_old_histories.py`; and the lost status key in `test_survey.py`.

## Testing on one machine

With several sweeps and benchmarks beside it, the whole suite took over twice as long, and its longest fault test passed its limit of 900 s. Two regressions showed only in `tests/chaos`, so run `test_partial_cuts.py` after any change to the scheduler or the ledger.
