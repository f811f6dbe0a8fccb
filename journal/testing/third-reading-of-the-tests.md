# A third reading of the tests for 0.6.0

[The second reading](review-of-ported-tests.md) compared many of the controller's ports by name only. This one compares the bodies of the rest, and checks the fault tests that changed between a491700c and 66d589ce.
It was made apart from the code. A changed test was checked by planting its bug in a copy of the source.

## Faults that the stricter tests found

Each was added as a strict expected failure.

| Fault | Evidence | Test |
|---|---|---|
| A converted history of 0.3.0 counts for almost twice its old size, so a full one is pruned at the first start | Under 2 MiB, 1,780 of 10,000 events became `missed`. The port had dropped 0.5.0's check of the size | `test_old_histories.py` |
| A member that has skipped is not told of a fork that only two peers can count, among two liars | It lacked 89 broadcasts and was told of 88. The case had been left out as a limit, but 0.5.0 had a passing test for it | `test_exact_outcomes.py` |
| A member that starts asks a silent peer before the origin | It caught up in 3.2 s, where 0.5.0's test allowed 1 s | `test_sources.py` |
| After a lost folder, a silent liar that shows a lost header holds up the origin | `accepted` took 37 s, where the manual says ten | `test_exact_outcomes.py` |

## Changed tests

| Change | Verdict |
|---|---|
| The judge excuses `missed` at a forgotten place after too many liars | The reason is sound, but **any count passed**, as it did after an old copy. A report may now exceed the truth only by that origin's closed lines. Seeds 9,100,000 to 9,109,999 pass |
| A liar's frames do not count toward a livelock | **Weaker.** Each frame earned a credit that any later step could use, even if the frame never arrived. Only the liar's own step is excused now, and the guard has tests |
| The floor on a link's bytes is derived, instead of 70% of the report | Stricter between sites, at 86% to 88%, and **weaker within one**, at 58%. Timing can save that much, so a second test now pins a site's figure exactly. It catches an error of 5% |
| Two tests of a lost share mend the links before the line is accepted | Needed, since the origin now waits for a round, and no round can begin over stalled links. But **an origin that never asks for that round passed them**. It has a test now. The test of order fails only if both of the origin's guards are removed, and other tests catch each alone |
| Two scripts of coinciding faults were corrected | Sound. One had faults outside its model, and the other demanded a liar's line that nobody had delivered. Each catches its planted bug |
| The false `missed` in `chaos controllers` is planted at a member that kept its disk | Sound. A count that is too high is now also planted at the member that was used before |
| The mutant `no-word-is-enough` breaks another promise; a test of placements became tests of plans | Sound. Both bugs are still caught |
| The scheduler's tests | None was dropped or loosened. The changed ones catch 11 of 12 planted bugs. The one that survives keeps a proof that nobody waits for on a full worker. The test of a search's late worker also passes if lateness is ignored. Both were so before the rewrite |

The other changes to `chaos` and to the ledger's simulator only add checks or workloads. They were read, and nothing was planted.

## Ports that were missing or weaker

- No test demanded `late` on an overtaken broadcast, or that the manual's program ends alike in either order.
- The tests that new key folders are synced, and that an old redo round is read across both halves, were gone. The archive of unconfirmed broadcasts of 0.3.0 was used by no test.
- A full output file, a read that waits during a stop, a FIFO that is opened anew, and the amount that an urgent line passes had no test.
- On real sockets, nothing skipped a pruned history, replaced a member under traffic, or gave a member an earlier epoch's files.
- Most of `test_only_holder.py` and `test_payload_shares.py` had lost their faults or time limits, and the tests of health accepted any warning.
- The test of a member without room for votes sent its eight lines as one batch.

Three behaviours of 0.5.0 have no port, because the product has changed: `confirmed(id)` is refused once that broadcast has been pruned, no alarm names a peer that exceeds its quota,
and an earlier epoch's files are ignored instead of refused. An abandoned certificate of the same number is tested only on certificates, and not on running members.

## What was read

- **In full:** every file of 0.5.0's `tests/controller` that the second reading did not read in full, except the rigs, `test_simulation.py`, `test_mishaps.py` and `test_model.py`. Their seeds and models belong to the old machine.
  Also the changes to the tests of rollouts and of `keys`, and the controller's scripts in five folders of reports and in `journal/bugs/scripts/core8` at 3b2959cd.
- **Not read:** the scripts about rollouts and readers in `journal/bugs/scripts/clients*` at 3b2959cd, the scripts that are no longer in the tree, and the changed tests of the search. No old script was run.
