# The cluster's promises, checked from outside

Before release 0.6.0 the cluster gained tasks that can be listed and cancelled, `unproven` in answers, a list of checks, ledger format 6, and
checks and requests on networks. [`rbfoundry chaos`](chaos.md) sends nothing on a network and cancels no task, and its judge shares code with the
product. So the promises were also checked with a separate recorder and judge, which import nothing of the product and are not in this repository.

The recorder runs five replicas, two coordinators, a learner and four workers as processes on one machine. It records each HTTP call while 29 kinds
of fault strike once each: kills, pauses, cuts, and empty, old, corrupt, full, slow or failing disks. It ends by destroying two replicas' disks and reading
everything back. The machine was shared, with a load average of 15 to 90 on 32 cores.

## The promises

The older ones are those of [the manual](../../docs/promises.md): no job or verdict is lost or changed, a pass's accounts balance, reads never go back,
winners are run live, no answer is dearer than the atlas, and the learner counts each verdict once. These are the new ones, with the number of times that
each was tested in the last run.

| Promise | Tested |
|---|---|
| A busy worker is in a listed task, and a task names its job and engineer | 664 readings |
| Only those whom the manual names can cancel a task | 226 calls |
| A cancellation tells the truth, and the job has then ended | 69 |
| A cancelled audit counts the rest as undecided | 6 |
| Cancelling all that is listed leaves the workers idle by the kernel's count, and none of it returns after every role restarts | 74 tasks |
| `unproven` is only on a closed request, within its steps, and cheaper than all that it shows | 43 readings |
| Each check is listed once, newest first, and as it is | 410 checks |
| A running check has a phase, states and seconds | 11 readings |
| A plan's check has the verdict and costs that an independent checker gave, and is saved with its problem | 148, of which 30 on shards |
| An answer on a network serves each origin or says that it does not, and keeps its limits and bounds | 156 requests |
| Each plan of an answer passes `check` off the cluster on the request's own file, at the same costs | 582 plans |
| No plan is dearer than one that was shown before, under the same tariff or a multiple of it | 678 and 820 comparisons |

The judge used to demand that nothing in a closed request changes but `cheaper` and its live runs. It now also lets `unproven` change, because the manual says
that such a find later becomes `cheaper` or fails. In return it tests each reading of `unproven`, and that `cheaper` never gets dearer. To see that the new
tests can fail, the last record was altered in 15 ways, and the judge named the right promise each time.

## The runs

Each seed was drawn at random and run once.

| Commit | Run | Seed | Calls | Jobs | Result |
|---|---|---|---|---|---|
| 6249345e | Recorder, with no requests on networks | 2671940 | 13,096 | 2,914 | 79 of 79 tests held. Reading the record showed the first bug below, and a test for it was added |
| 79bf01f8 | Recorder | 4081316 | 14,917 | 3,318 | 2 of 88 broke: the second and third bugs |
| 71b8c2f9 | Recorder | 4604580 | 15,404 | 3,395 | 89 of 89 held |
| 6249345e | `chaos`, 134 faults | 3766934 | 28,988 | 1,794 | 16 of 16 promises held |
| 71b8c2f9 | `chaos`, 135 faults | 11275568 | 29,137 | 1,382 | 16 of 16 promises held |

The 75 scripts that reproduce the fixed bugs of the ledger, jobs and clients of release 0.4.0 all passed, at both 6249345e and 71b8c2f9.

## What was found

None of these lost data or gave a false verdict. All three were fixed before the last run.

1. **A background task could not be cancelled while it had no worker.** If it had given way to a request since `status` listed it, the cancel got a 404
   and the task later went on. That happened to 3 of 58 cancels of `atlas` tasks, and to none of 64 after the fix.
2. **A new tariff gave dearer plans if the file's order had changed too.** Saved plans were laid on the nodes by their places in the file. On `triangle-9`, with
   all prices times seven and two lines swapped, an origin got a price of 3,647 where the proven plan cost 2,338. It broke 29 of 1,029 comparisons, and none
   of 820 after the fix. The manual now names the three assignments that are tried, and no longer promises the best of all.
3. **Workers showed `shard` for 2 s after their check was cancelled,** with no task listed. That was 4 of 660 readings, and none of 664 after the fix. It is a
   race that was seen after one cancel, so a clean run says little about it.

## Upgrades and restores

Release 0.5.0 made a ledger and a backup with 14 finished or cancelled jobs and seven open ones, one of them a sharded check that was running. This was done at both 6249345e and 71b8c2f9.

- The new code served the same requests, checks, keys, atlas and counts. The only difference was the wording of two answers' `reason`.
- The six jobs that could end did so with the right outcomes, the seventh could be cancelled, and an audit disputed nothing.
- The restored backup refused the old token and served no protocol until it was proved again. Its answers were then the same but for builds and timings.

An answer on a network and a plan's check also lost their proofs after a restore, regained them unchanged, and lost them again when their build was withdrawn.

## The faults that were known in 0.5.0

These were tried on a real cluster at 6249345e, the console's in Chromium.

| Case | What happens now |
|---|---|
| A cancel with three replicas paused, from a request, a check and Health | The page says that it may still take effect, and later shows that it did |
| The atlas, the list of checks, a running check's figures, the caret of a parse error, "Edit and ask again", a wrong address, a replica's restart, "1 controller" | Each is right |
| A counterexample at n=32, and one at n=4 on a screen 375 pixels wide | Both can be read |
| `search --time 0` after a `check` of a protocol that fits | It is still `none-found`, but says truly that the atlas holds no file that was only checked |
| A proof that outlives its request | `status` lists it with its shards, and `cancel` ends it |

## Tests that were changed

Ten expected failures of the ledger, the coordinator, the workers and the guards became tests of a stated limit. Each new test asserts what the product does,
and most also assert the way out. The replay of old logs now accepts two reworded phrases of `reason`, and no other test that was read became weaker. But these ten are limits that were accepted, and not faults that were fixed.

## What is not covered

- Everything ran on one machine. The recorder has no power loss, wrong clocks, disputes or cuts between workers. `chaos` has them, but sends no plans, so plans have met none of those.
- No outside checker replayed the traces or decided the passes of these runs. The plans of answers were checked again by the product's own two checkers.
- The judge cannot see a find that an answer leaves out without naming it.
- Tariffs were only multiples of each other. Nothing tested that a plan is no dearer than a covering threshold protocol, or the values of the lower bounds on networks.
- No `repeated-proof` task was cancelled. Fair shares, limits and the times of takeovers were not measured.
