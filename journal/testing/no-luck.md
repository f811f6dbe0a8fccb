# Fault tests that script their cases

A run of CI failed because a planted bug, "passing over plans that await a new proof", was not caught. A design review traced that to a race of under 0.1 s, and listed other tests that hoped the load would make their case.

| Test | Its luck | Now |
|---|---|---|
| Plans that await a new proof | A search had to read the ledger before the restore's repeated proof was saved | The workers hold such proofs back until the requests are answered. The sound product must thus always answer without them |
| Offers in a batch | Threads had to land in one command, so the test ran four rounds | The client also sends that command itself, for two requests with equal answers |
| The plan of a disputed protocol | Three steps had to end before the load did, and the first protocol had to be the plan's | The client installs the winner as the plan, and outlasts the load. Waiting for the atlas to choose it failed in 3 of 13 runs of an independent review, since several protocols have its cost |
| A verdict counted twice | The 50 positions before the last checkpoint had to hold a lesson | The learner is killed until they do, after the last dispute and the withdrawal |
| Signed answers | A short run could have none, and hold | The client outlasts the load, and the judge needs one of each kind |
| 70 tampers | All rested on one live history, and an exception in one hid the rest | Each is a test of its own on a saved history, and must add a breach that the saved history lacks |

A client that never makes its case records that by name, which breaks promise 12.

The setbacks are now a fault that `--only` names. The five plants that need them stop there, and the other runs skip them, which saves 20 to 30 s in each of 25 runs. A quick test checks that every plant still matches the source and compiles.
The controllers' mutants and the checker's plants already had quick tests.

Two tests became stricter on the way. The dying liar now dies among the kept node processes too, and not only in the fallback that forks them. The test that `chaos` ends by itself on a broken cluster now demands the plant's own breach,
where any breach would do. For that its patience rose from 20 to 45 s, so that a slow start does not end the run before the fault. It no longer has the learner's plant, whose own test runs as far as the final reading.

A saved history need not hold at a later commit, since the judge trains today's learner on it, so a tamper counts only the breaches that it adds. It goes out of date when the API's types lose or rename a field. The other choice was to make the live run contain the precondition of every tamper, which would have put 70 more demands on each run.
