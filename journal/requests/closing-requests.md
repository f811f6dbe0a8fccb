# A request closes when it is decided

## The problem

With default options, 0.3.0 searched every shape and budget for 10 s, or for 120 s and more if it found nothing. Four fifths of the shapes
that engineers asked for have an optimal answer that one worker finds in 20 ms, so nearly all of that wait was a timer. Budgets of one shape
were searched apart, and a ledger that held 62 messages at n=12 answered 83 to 85 at n=16, where four more listeners give 82.

All figures here are from `benchmarks/mixes.py` on an otherwise idle machine with 32 AMD EPYC cores, each from an empty ledger.

## Who closes a request

| Option | Why not, or why |
|---|---|
| The command that saves a protocol closes the requests it answers, as before | It saves one round trip. But one command could close 10,000 requests on five replicas' loops, and it did not know the effort, which was therefore written after the request was done. The replicas would also need the theorems, and a later release with a better theorem would replay the log differently |
| **The scheduler names the requests, 128 at most a command, and the catalog tests each again** | Chosen. The effort is in the same command. A wrong scheduler can close a request early, but not with an unrun winner or past an untried size. It costs a few milliseconds |

An open request now stores nothing but the fact that it is open. `confirming`, the early live run and the choice of winner all follow from
the cell's front at the moment of asking, so a dispute needs no pass over the open requests, and the run of a beaten winner stops because
nothing asks for it any more.

The old rules stay in `catalog/earlier.py`. A killed replica applies its last entries again, and under the new rules an answer that 0.3.0
had acknowledged would have been open again.

## Who proves a find

Each worker used to prove its own finds. With one search for a cell and no budget to filter by, all 32 workers descend through the same
costs in the same second, and none hears of another's find before its proof is saved.

Now a worker reports the text, the coordinator passes the cost and the text to the others at once, and it has the best ones proved once a
second and when a request needs them. A default request on an idle cluster then takes 5 to 6 proofs. The price is a second check of the
winner, 1 to 3 ms for a committee, and two more messages. It shows with `--first`; see below.

## "Never dearer" without starving

If the winner may change until the last moment, a family that keeps gaining can cost a request one live run after another. The old design fixed
the answer when the search ended, which is exactly how a report came to give 76 while its ledger held 62. So the catalog takes the cheapest
protocol at the moment of closing, and the scheduler keeps the front still meanwhile: while any request of a family is closing, later finds wait for their
proofs. The search goes on, and loses nothing.

Whether another size might do better is arithmetic. A listener costs at least f+B+1 messages, so a smaller group's protocol is worth trying only
if that price beats the front. The first version knew no such bound for dropping listeners, and tried every gain at every smaller size. An open budget
asked again then had a p99 of 0.18 s, because it waited for such tries, and a burst made 143 to 163 resizing jobs. With each listener's messages stored beside
the text, it was 0.03 to 0.07 s, and 88 to 99 jobs. The live run became faster in between, so not all of that is due to this.

A wall-clock limit on a carried proof was a mistake. Carrying runs at the lowest priority, so on a busy machine it would have been marked as tried
for good without having had a core. The limit is now in CPU time.

## How long is a short stretch

| `open`, first-time requests on an idle cluster | p99 | Over the record, median | Worst |
|---|---|---|---|
| 2 s (`short-stretch`), 8 requests | 2.6 s | 4.0% | 14.6% |
| **3.5 s while the front is over 8% above the bound**, 12 other requests | 4.0 s | 2.5% | 11.7% |

Both worst cases are `byzantine:2` with `crash:3`, at sizes whose "record" is the one for n=9 with listeners added. Stopping when the search
stops gaining would not have helped there: it sits at 90 for a second or two, and then drops to 76.

A crowded cluster keeps the 2 s. In a burst a cell then gets only a second or so of CPU, and its answer was up to 55% over the record.
That is the weak point of this design. Idle workers repair the ledger afterwards, but those requests have their answers. Giving a family's workers
to its smallest cells, whose gains reach all the others, is the next thing to try.

## The rules for bursts

0.3.0 had eight rules for young searches and bursts, tuned for `--first` requests that lasted 20 ms. They are gone. What is left is the engineers'
shares, the weight that falls with age, and a start on four workers.

The first burst on the new scheduler had a p99 of 8.3 to 9.0 s, and live runs took 110 to 133 s of the workers' time against 23 to 38 s for all
proofs. On a badly overloaded machine, 82 of 131 runs were stopped unfinished. That led to three rules, which were measured again once a live
run had become three times as fast (`benchmarks/alternatives/scheduling.py`, two seeds, one run each):

| p99 of a burst of 200 over 50 shapes | Seed 1 | Seed 2 | |
|---|---|---|---|
| With all the rules | 4.14 s | 4.26 s | |
| Early live runs however crowded (`always-early`) | 5.13 s | 5.08 s | The rule stays. Some of the loss is the longer stretch, which the same switch allows |
| Live runs on every worker, not on half | 3.93 s | 3.81 s | The rule was deleted |
| Every gain carried at once, not at a search's start and end (`lazy-carry` is the loser, last kept in a491700c) | 3.58 s | 3.98 s | The rule was deleted |
| Every find proved at once (`prove-all`) | 4.33 s | 3.84 s | No difference on 32 workers. It stays for clusters of hundreds, and for the ledger's size |
| Finds proved while a request closes (`moving-front`) | 4.33 s | 3.72 s | No difference here. It stays, because it is what bounds the number of runs |

So two of the three guesses were wrong, or became wrong when the run got faster.

## What `--first` pays

On an idle cluster, `first` has a median of 73 ms and a worst of 107 ms in 15 requests, against 37 and 76 ms for 0.3.0 on the same machine. That is a loss. In return the
first protocol is optimal in the median, where 0.3.0's was a third dearer, and up to four times as dear. The first version took 84 to 99 ms.

Proving a short find on a thread of the worker, without a fork, brought it down from there. The warm-up search is gone: a worker's
first searcher takes 6 ms to make against 2 ms for its second, and its first steps were no slower.

## What is left in the tail

The slowest loose requests of a mix, at 4.7 to 7.4 s, are all for `byzantine:2` with `crash:3`. Under load one of its proofs takes 1 to 3.7 s, and a request waits for the proof
of every carried text that might beat its front. That is the price of "never dearer". The tail of all requests is the 24 s for which an open budget is searched once.

A first request for `byzantine:3` at n=15 took 12.7 s. In a second try the wait after the stretch was the proof of a per-node find that was over 5% cheaper, which gets up to 10 s.
A shorter grace would meet the target for the wait there, and miss the one for the cost.

[waiting-for-proofs.md](waiting-for-proofs.md) takes up these three.
