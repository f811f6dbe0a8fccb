# A second reading of moves, probes and restarts

Moves of replicas, resizing, probes, the scrub, paged alarms and training were read and attacked by a model that had written none of them.
It extended the [separate recorder](cluster-promises.md) to cover them. Everything ran on one shared machine, with a load average of 30 to 100 on 32 cores.

## What was found

| Finding | Found by | Outcome |
|---|---|---|
| A replica that went on after a clean stop could vote saved records away | Reading, then real processes | [The design was taken out](../bugs/two-lost-and-a-restart.md#why-it-was-taken-out-again) |
| A replaced process could count again after a cold start | Reading, then the simulator and real processes | [Fixed](../bugs/twin-across-a-cold-start.md) |
| A request with a wrong installed plan stayed open until the coordinators restarted. The worker's report came before the ledger's change, and a failed proof changes no front, so nothing looked at the search again | The recorder | Fixed, with `tests/coordinator/faults/test_late_changes.py` |
| A follower passed `/readyz` with a hung disk, a hung loop, or a link that lost its acknowledgements, while `status` did not count it | Reading | The leader now tells each follower what `status` would say, and a loop that has not ticked for 2.4 s fails the probe. See `tests/ledger/membership/test_readiness.py` |
| A check that waited for shards showed no states or seconds, and `down` left a false warning about semaphores in the log | The recorder | Both fixed, with tests |

The judge had passed the record with the open request, because the recorder's own restart at the end closed it. Only the run's length gave it away. The judge now demands that each job ends before that.

Three smaller things were left. A worker once kept a shard that no check owned for about a minute after both coordinators were killed, and so took that long to drain. A kill of a role's whole process group
leaves its pools' semaphores in `/dev/shm`. And moves name no ledger, so by the code, a surviving replica of the old cluster could pass its moves to a restored one at the same addresses. That was not tried.

## What the recorder now does

| Stage | Faults and tests |
|---|---|
| Faults | The earlier 30, and five more: roles that are cut off must fail their probes; all five disks are emptied by a script that trusts only the probes; listed tasks are cancelled across four kinds of takeover; the learner is paused and killed; a cleanly closed folder is renamed back |
| Moves | Moves of empty and old folders, with no quorum, of all five, and back again. An old leader wakes up, roles restart with outdated lists, and a manifest rots |
| Learning | The same 1,440 verdicts go to a calm cluster and to one under ten faults, which also gets repeats, stale writes and 24 withdrawn builds. Their weights must be equal byte for byte, and `--policy none` must learn nothing from them. An alarm with 2,300 requests is then paged under faults |
| Resizing | `up --workers` runs 15 times under load, while roles are killed |

The learning stage makes its verdicts and notes with the product's own code. The records were spoiled in 15 ways, and the judge named the right promise for each.

| Commit | Seeds | Result |
|---|---|---|
| 79845531 | 3541483, which had once failed on a cancel | No listed task was refused as unknown. One cancel got a 409, which the judge wrongly refused |
| 347a95d7 | Faults 8241360, moves 6102485, learning 1165122, resizing 4770899 | The open request, and the check without figures |
| 06813ade | Faults 6502518, moves 5798388, learning 12458896, resizing 15808656 | All held, over 43,000 calls and 80 faults |
| 6639fcb3 | Moves 6102485 again, and faults 9351248 with groups of up to 32 | The moves held. In the other run, 11 of 192 winners had no live run, because the recorder cancelled a queue that was still shrinking by four a second |

## Changes to the judge

Its earlier changes, for offers, preferences and live runs of plans, only add tests. Requests that prefer the cheapest are judged as before. The first two of these later ones have had [a second reader](#a-second-reading-of-this-review):

- A cancel may get a 409, but only if it names a request for that size and those models which could still be open. The manual now says so. In return, listed work for the atlas may never get a 404.
- The recorder gave the live runs that follow their answers 40 s in all, and then cancelled them. The manual sets no such time. It now gives up once their queue has not shrunk for 40 s, and still demands every run.
- A worker that drains and names no job is not busy. A replica that has a twin may log that.
- The test of upgrades was wrong twice about a restored ledger, which proves everything again. A repeated check has 16 ranges for each worker that was free, so its rows must now balance and have the same sums.
  And an answer shows the new build's proof, whose count of states may differ. A ledger that is only upgraded must still show the very same figures.

## Changed tests in the repository

| Change | Is it as strict? |
|---|---|
| Two expected failures were removed, on a set-aside folder that takes the room and on reads with full disks | No passing test was lost, and the same faults are tested for what happens. But these are limits that were accepted, and not faults that were fixed |
| A sharded check whose workers all restart need no longer keep its progress | No, that demand was dropped. The new test compared only the outcome and the count. It now compares the checksums too |
| An alarm's requests are read through HTTP and the client | Yes, and it also tests the first page |
| The probes need no token | Yes, only those two paths are exempt |
| The operator who moves all five replicas uses the current list | Yes. The manual asks for that, and the clients keep the old list |
| An expected failure's mark, the calls of `resume`, and the simulator's rule for stale memories | They went with the design, and are as they were before it. That rule was fair, but the simulator never used one memory twice |

## A second reading of this review

Another model, which had written none of it, read the change of the consensus rules and the changed tests.

| Subject | Verdict |
|---|---|
| The rule that ends a replaced process | It was incomplete. [Five other orders of events](../bugs/twin-across-a-cold-start.md) lost saved entries, and are fixed. Nothing of the rule is saved on disk, so earlier formats are not affected |
| The restart through `/dev/shm` | Nothing remains in the source, tests or manual. Its patch is in `benchmarks/alternatives` |
| The tests that went with it, and the expected failure's mark | Right. They tested only that design, and the mark is strict and names its exception |
| The sharded check that compares checksums | Stricter than the test before it. The demand that progress is kept is an expected failure again |
| The test that now calls `ledger move` directly | The first version was wrong, since it waited for a process that must not recover. The new one demands silence, and then every write |
| The test that submits another request to start a pool | As strict, since it still demands a child process and an empty log |
| The recorder's wait for live runs | The old wait was wrong: in the failed record all four workers were making live runs, and the queue fell from 217 to 44 in 39 s. The new wait was weaker, since one run every 39 s would have passed. The judge now allows 40 s, or a second for each queued run if that is more. The passing repeat of that seed had no queue left, so it did not test the change |
| The judge's 409 | The old judge was wrong, since a request can arrive between the listing and the cancel. The new one was too loose: it accepted a request for only some of the task's models, and a 409 for a live run of that size. It now demands work for the atlas, with exactly that size and those models |

The recorder's moves were then repeated, and failed on seed 3973588. All five replicas moved within 4 s, and each coordinator's client for waiting calls missed every move, since it paused for 1 to 3 s after each dead address.
Nothing was lost, but every waiting call got a 503 from then on. A client now asks for moves as soon as another replica answers its calls (`tests/ledger/membership/test_moves.py`). One that is idle throughout can still miss five such moves. With that fix the seed passes.

## What is not covered

The moves met no cuts between machines, since the proxies give each role other addresses. No real snapshot of a virtual machine was taken. With a dead learner, work had to end within 40 s, but its speed was not compared.
