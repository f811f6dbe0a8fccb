# The tail of single requests

## The problem

A request on a real topology should wait 6 s at p99, on 32 cores from an empty ledger. The slowest took 18 to 28 s. **The tail is shorter and its plans are cheaper, but the target is not met.**

## Where the time went

One searcher ran on two origins of each feasible draw among numbers 20000 to 20399 of `testbed.networks.topologies`. The slowest 36, and four ordinary ones, were then asked with `python -m benchmarks.single_requests`, on 32 cores that ran nothing else. All tuning used these draws.
The columns are seconds along the chain of jobs that ended last. *Start* includes preparing. *Search* includes writing the plan and its first check, *prove* the second check and the re-check, and *save* the ledger's vetting.

| Draw | Wait | Start | Search | Prove | Save | Idle | Live | Exit | Workers busy |
|---|---|---|---|---|---|---|---|---|---|
| 20241, a chain of 14, with a cut | Over 30 | 5.4 | 14.9 | 5.9 | 0.3 | 0.1 | | | 87% |
| 20003, a mesh of 14, with a cut | Over 30 | 4.5 | 22.7 | | | 0.1 | | | 80% |
| 20286, a chain of 13, within 88 ms | 27.7 | 0.4 | 24.9 | 0.5 | 0.1 | 0.2 | 0.6 | 1.0 | 87% |
| 20220, a ring of 16 | 13.4 | 0.6 | 9.8 | 0.7 | 0.1 | 0.2 | 0.9 | 1.1 | 71% |
| 20073, a mesh of 14 | 12.5 | 0.6 | 10.1 | 0.0 | 0.1 | 0.1 | 0.8 | 0.7 | 79% |
| 20097, a dual hub of 15 | 11.1 | 0.7 | 7.8 | 0.6 | 0.3 | 0.1 | 0.7 | 0.9 | 66% |
| 20010, a ring of 12 | 8.3 | 0.4 | 6.6 | 0.0 | 0.0 | 0.0 | 0.6 | 0.5 | 48% |
| 20090, a ring of 12 with routes | 4.0 | 0.4 | 2.6 | 0.0 | 0.0 | 0.0 | 0.5 | 0.4 | 17% |

All of these face "3 crash, or 2 lie". About 1.7 s of every wait is outside the search, so 6 s leaves one round of turns, and these took two to eight. Profiles of single searches showed why.

- **Handing a plan over took longer than finding it.** On 20097 the search took 0.9 s, and thinning the plan 3 s, with a whole proof for each term.
- **A turn that ended during that work counted as cut short,** which began another round.
- **On sparse networks the annealer seldom mended its last flaws.** The construction then gave a plan at twice the price, after 2 to 6 s.
- **Most workers came too late.** A new cluster's workers start over 0.3 s, and a round took further seeds for only 0.1 s.
- **Under `byzantine:1@vendor,crash:1` the checker was the tail.** A plan was found in 1.5 s, and its check took 3 to over 10 s, twice.

## What each change gave

These are CPU times on a machine with a load of 20 to 60, so differences of under a third mean little. The *hard origins* are 36 or 56 of those above and of a study's slowest, each with 2.5 s. Their price is the geometric mean over the best known.

| Change | Before | After |
|---|---|---|
| Thinning against the pool of scenarios, with one proof at the end. It needs two or three tries | Up to 3.8 s | 0.03 to 0.8 s |
| Writing a wiring's last signal as a relay: the checks of five slow plans | 3.1, 8.6, 9.0 and twice over 10 s | 1.7, 1.8, 0.4, 0.6 and 1.3 s |
| Keeping the search's pass for the proof | Two checks | One |
| Timing only the rules whose tests have changed, on 19 slow plans | 4.2 s | 1.9 s |
| The same in the re-checker, with a longer wait before its solver takes a turn on many placements | 19.6 s | 13.5 s |
| Deriving rules by closure, with forgeries in vectors: an edit under two liars | 47 to 154 µs | 33 to 79 µs |
| Aiming more edits at flaws: the starts that are right after two runs, in trials on hard origins | About 27% | 46% |
| Ending a run when its flaws stop falling: the same | 46%, in about 0.5 s | 44%, in 0.3 s |
| Those but the relay and the last, with quicker turns from failing shapes and committees: the hard origins' price; searches of over 3 s | 1.27; 36 of 112 | 1.19; 17 of 112 |
| 355 shapes from `benchmarks.search.hard_shapes 0 3896`: the hard origins' price | 1.26 | 1.14 |

Nearly all of the last gain is on rings of four sites of three, whose plans fell from about 2,100 to 1,000. Training draws other prices, but it does draw that ring. That run also kept the shapes of plans that a flawed line undercut, which a search now drops.
The roles among an origin's seeds, late seeds, ending within one turn and two small savings in the sweep were not measured apart.

## What did not help

| Idea | Result |
|---|---|
| An edit that gives a starved node a new forwarder | −1% ± 2 of the starts mended, in 1,000 trials |
| Weighing a flaw by the smaller of its two sides | +1% ± 2, in 850 trials |
| Going on from a run's least flawed wiring | 0% ± 2 |
| Replaying only the rules whose inputs changed | Within the noise |
| A higher toll on the size of rules | 6% smaller, and 3% dearer |
| Five other orders of the sweep's questions | None needed clearly fewer batches. The cause was the locks, which the plans did not need |
| Room for 384 sets of faulty messages in a sweep | The same states |
| 8,192 batches in a sweep | Two or three times as quick on 2 plans of 30. Not kept, since it bounds a state's time |

I expected missing forwarders to be what sparse networks lack. The odds of aiming at a flaw, and of restraining the node that delivers, mattered far more.

## Fresh draws

These are the first feasible draws from number 30000 with 12 nodes or more, without LANs. Each was asked once of either build, on the same quiet machine, and every plan was proved again. The later build also has other changes to the ledger and to live runs.

| 27 requests with an answer | cc80bdd0 | 12d1a843 |
|---|---|---|
| Mean wait | 4.4 s | 3.8 s |
| Median | 2.4 s | **3.4 s** |
| Over 6 s | 8 | 3 |
| The slowest three | 9.7, 9.9, 12.3 s | 7.7, 8.0, 8.7 s |
| Price, geometric mean | 1 | 0.970 |
| Over 5% dearer; cheaper | | 1 (by 9%); 5 |

The median rose because late seeds now join easy requests too, as they always did on a running cluster. Draw 30090 has a tight limit on delay, and got no plan in 28.6 s. The earlier build's run was cut off before its end, and no plan is known.

| After | Wait | Start | Search | Prove | Save | Idle | Live and exit | Workers busy |
|---|---|---|---|---|---|---|---|---|
| 30092, a dual hub of 14 | 8.7 | 0.5 | 7.0 | 0.0 | 0.0 | 0.1 | 1.1 | 66% |
| 30110, a ring of 15 | 8.0 | 0.4 | 5.8 | 0.3 | 0.3 | 0.1 | 1.2 | 88% |
| 30037, a dual hub of 16 | 7.7 | 0.3 | 6.3 | 0.0 | 0.0 | 0.0 | 1.0 | 47% |

One searcher with a batch's budget, on 142 other origins, ended 1.2% cheaper in the same CPU time. With one seed each, 10 were over 5% dearer and 15 that much cheaper.

A run of the 40 earlier draws on an intermediate build was spoilt by a busy host, which withheld 160 to 490 CPU-seconds in each minute or so. Most of its waits were longer than before, and it showed that a check could still end a turn. That was then fixed.

## What stands in the way

- **A wiring may not fit a file.** Under dense faults about a third need over 512 rules. That shows only once one is written, which takes up to 1.2 s, and the request waits for a seed that writes several. The annealer's own measure of size predicts it badly.
- **A cut beside "3 crash, or 2 lie" has 9,000 placements,** in about 1 draw of 100. Preparing takes 4 s, a construction 3 to 6 s for each origin, and a re-check over 1 s. A search without a plan also starts again whenever another origin gets one. Draw 20003 still took 240 CPU-seconds.
- **Prices on sparse networks are a lottery.** Seven of the 36 hard origins end over 20% above the best known with one seed. More hard shapes are the cheapest cure: these took 100 CPU-minutes.
- **Tight limits and the ring of 16 with six links** can still end in `none-found`. Nothing here changed the construction.
