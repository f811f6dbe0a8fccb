# What a request waits for once its search is over

All local figures are from a machine with 32 cores that other jobs kept busy, so only runs that alternated are compared.

## `--first` was slower than in 0.3.0

We expected one culprit, such as a timer. A trace of every step of a request found none, only more steps in a row.

| Step | About | In 0.3.0 |
|---|---|---|
| Saving the request | 5 ms | The same |
| A second read, for a family that turned out to have no cells | 3 to 10 ms | None |
| Search until the first find, with tidying and its check | 10 to 22 ms of CPU when warm, and some 8 more in a new worker; 40 to 50 for `byzantine:2` | Its first find was a third dearer |
| The find goes to the coordinator, and another worker proves it | 7 to 14 ms | The finder proved it |
| Saving the proof | 6 to 10 ms | The same |
| A report that closes the request, and a read that hears of it | 8 to 15 ms | The proof closed it |

The second read and the report are gone. A request for a family without cells says so. The write that saves a proof closes a `--first` request, by the ledger's
usual tests. That would have frozen its effort at nothing, so the coordinator saves the effort while the proof runs. If it is late, the request closes the old way.

| 50 requests with a committee-sized budget, each sent to three clusters of 8 workers in random order | Median | p90 | Worst |
|---|---|---|---|
| 0.3.0 | 39 ms | 65 ms | 89 ms |
| Before | 64 ms | 102 ms | 123 ms |
| After | 53 ms | 95 ms | 116 ms |

So under half of the loss is won back. Three unpaired runs of `mixes.py first` were too noisy to show even that: 51, 77 and 59 ms, against 62, 58 and 63 before.

Letting the first climb cost 1.6 times the lower bound saved 1 to 5 ms of CPU, or 9 for `byzantine:2`, but made `crash:3` a quarter dearer (median of 12 seeds).
Generations of 128 for 384 saved about 3 ms, and made `crash:2` 45% dearer. We kept the cheaper protocols.

## Three liars

`byzantine:3` at n=15 took up to 12.7 s. The search ends on time, and a live run takes 0.4 to 0.6 s. The rest was the proof of a late per-node find: 0.2 to 4.3 CPU-seconds
in the checker, and then 0.8 to 3.4 in the re-checker. Any gain over 5% was awaited for 10 s, and only then did the live run start.

- A find that the search's short check could not decide gets both checkers at once, which saves the shorter of the two.
- A proof is awaited for 1 s for each 5% that it would save. One that is late still reaches the ledger, and the request shows it as `cheaper`.
- With workers to spare, the winner so far is run during that wait.

On 8 workers, from the saved request to the end of its live run, four runs took 10.7, 8.3, 6.6 and 5.5 s before, and 4.6, 4.2, 4.4 and 5.6 s after, for 152 or 153 messages
before and 152 to 155 after. These did not alternate, and the machine was busier before. The three changes were not measured apart.

## Chasing gains

On 504 workers, loose requests for `byzantine:2` with `crash:3` took up to 15 s. The family gained about once a second at some size. Each gain had to be carried to the
request's size, proved under two models and run twice, and by then the next one was saved. Stopping the periodic proofs while a request closes had not been enough:
proofs under way still landed, and each later request had its own cell's finds proved.

| Option | |
|---|---|
| Answer from the ledger as it was when the search ended | Breaks the promise that no answer is dearer than the ledger when it is written |
| Hold every proof of the family | In a burst, where most finds are large gains, later requests would get far dearer answers |
| **Stop the proofs that nobody awaits, and hold gains under 5% that only later requests await** | Each is held once, for at most 3 s, so nothing starves |

A request also no longer waits for a slight gain that was found after its time was up, and a cell with workers to spare proves 12 texts at once, so that a carried front takes one round.

Sixteen local workers gain too slowly to show that tail. With 14 staggered requests at n=9 to 14, half followed by a tighter one, three pairs of runs gave:

| | Worst wait | Mean wait | Sum of the answers' messages |
|---|---|---|---|
| Before this section's and the last one's changes | 3.9, 5.3, 4.0 s | 2.0, 2.8, 2.3 s | 1,248, 1,235, 1,222 |
| After | 3.7, 4.6, 4.8 s | 1.8, 2.5, 1.9 s | 1,300, 1,238, 1,234 |

Gains over 5% that some request awaits can still make an earlier one start again.

## What 504 workers showed

The hold was a wrong guess at the cause. These are runs of `benchmarks/mixes.py mix` on 63 machines of 8 cores, each from an empty ledger, with the leader,
the active coordinator and 13 worker machines cut off at the peak (7 s after it in the first row). Each is one run.

| Version | Seed | Loose requests: p99 | Worst |
|---|---|---|---|
| Before the hold | 71 | 9.8 s | 15.4 s |
| With the hold | 71 | 17.1 s | 20.7 s |
| With the two changes below, of which the first is undone | 71 | 5.2 s | 5.7 s |
| The same, with models that nothing was tuned on | 172 | 16.0 s | 17.2 s |
| As released: the `relay`, and carried texts ahead of unchecked finds | 71 | 8.8 s | 9.3 s |

The workers' logs showed requests whose winner had been confirmed five seconds before they closed. They were waiting for rounds of carrying, which take
turns, at 2 to 4.5 s each. Timing each carried text on its own showed two causes:

- Most rounds carried points that could never be the winner: quicker, dearer protocols. A front has five or six points, so most gains are of that kind, and the
  three-step ones took the re-checker up to 6 s. We let a closing request wait only for what might be cheaper than its winner, and **then undid that**. Its front could lack a quick point that the
  ledger could have had, and the fault test caught it in 14 of 3,862 answers on separate machines. The winner was never dearer, but the promise is about the whole answer. Commit 4e6a27d has the design.
  What is left to try is to keep quick, dear finds out of the ledger for as long as a request of their family is closing.
- Lemma 5's new message was a `send`. Its lock decides nothing, but the checker branched on it, and three of 30 grown protocols were undecided after 6 s. As a `relay`, the same three
  take 0.3 to 0.5 s. That is this change's gain by itself; on the cluster the two were measured only together.

The fourth row's tail is all `byzantine:3`, where the winner itself gains every few seconds and each proof takes 4 to 9 s. That is still open. One tight request in that run
waited 68 s, and closed at the moment when a 67 s proof of a large unchecked find ended. A carried text waited behind any cheaper text that was being proved, and the request waited for the carried one.
It now goes ahead of unchecked finds. A unit test shows that order; the run was not repeated.
