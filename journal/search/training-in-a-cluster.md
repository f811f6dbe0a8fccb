# Training the policy in a cluster

## The problem

The policy's trainer is a pure function of a list of notes. A cluster has to give it that list exactly once and in one order, forget notes whose verdicts are later doubted, notice when the
policy does harm, and add under 1 GB a day to a replica at 500 workers. Before this, searches could save 4.3 GB a day of failures, before compression, from which nothing was learned.

## How a note reaches the learner

| Option | For | Against |
|---|---|---|
| Straight from worker to learner | No disk at all | A lost checkpoint or a withdrawal could not be repaired |
| A record of its own in the ledger | Needs no check to carry it | Needs its own rules for repeats, leases and withdrawals, and a new stored format |
| **On a failed verdict** | Those rules exist, and no stored row changes | The check costs time, and the verdict doubles the size |

Only the last was built. On 52 drawn networks, a note has 3,800 bytes, and 9,600 with its verdict and network. They compress to 1,470 and 3,000. Of 202 notes, 105 found a failure that was quick enough to check,
and 3 of those had a key that had come before. So dense fault models teach less than their share, and a search stops taking notes after 40 that found none.

At first a note covered half a second, and a newer one replaced one that was still waiting. That starved the tables whose samples are rare: 32 searches of 2 s gave 4 samples of plans' motifs and 71 of threshold nets.
Notes of a quarter of a second, gathered into one at the expense of the commonest samples, gave 19 and 202 in 61 verdicts, where there had been 31. The two changes were not measured apart.

The leader used to list a plan's placements to vet its verdict, and every failure comes in its own ranks. It now compares only the models' terms for a failure, in 0.17 ms. An audit takes 4.5 ms.

## How many notes

My first allowance let every trained search take notes while its worker had bytes left. That was wrong in two ways. A search that takes notes also explores, and a lightly used cluster always has bytes left,
so all its requests would pay for that. And at 500 workers each may save a note every three minutes, so two notes would seldom come from the same problem, though most tables learn by comparing such notes.
Problems now take turns, by a hash of their id and the wall clock. The clock only paces the notes.

The allowance counts a verdict's compressed size. `benchmarks/search/training_cost.py` ran 500 allowances against a real ledger for ten simulated hours. At 8 kB a second the state grew by 27.9 MB an hour, or 0.67 GB a day,
as intended. I had forgotten the log, which keeps a quarter of the state's size up to 1 GiB. With it and a young policy's extra notes, a first day came to 1.1 GB on paper. The rate is now 6.5 kB a second.
Four hours with a young policy then gave 164 MB in the first and 21.3 MB in each later one, which makes 0.65 GB for that day, or about 0.83 with the log.

## The guard

| Evidence | Why not |
|---|---|
| Gains for each second of search | A faster search has finished gaining sooner, and then looks worse. One search's gains are also far from independent |
| The cost at equal ages, in pairs on one problem | Workers start from each other's finds, and few searches take notes |
| **Which search made each proved find** | |

The first two were rejected on those arguments, and not measured. The last needs no model of the requests: the arm is drawn at random, so if the arms are alike, each winner is a control with a chance of exactly 1/8.
It costs about 40 bytes on a verdict that is saved anyway, and rests only on proofs. Its weakness is that a lone search wins whatever its arm, so the coordinator leaves those out, and a crowded cluster gives no evidence.

A fixed test would raise a false alarm sooner or later if it were repeated for ever, and a test over all history would be slow to see a policy that has changed. A CUSUM has a known rate of false alarms and forgets by itself.
The manual's table comes from 200 simulated runs for each column, and 30 for the last. The price of a false switch is small, since the arms are then alike.

## Drifting from the shipped tables

A fleet of 400 groups on 504 workers closed 16 rounds, and its curve went 1.1, 1.1, 0.8 and 0.56 (0.29 to 1.08). It began untrained, and its trained searches all explored, so that proves no loss. But nothing would have bounded one: each round keeps only 93 to 99.5% of a table,
so a narrow load wears down what it does not use, and the guard acts only once the policy is worse than none. A table that came trained is now published within a quarter of its length from where it began.
That quarter is a guess, and neither its cost nor its gain was measured. A third arm on the shipped tables would test for such a loss, but would need about 8,000 wins to see one of 10%.

## What the fault test missed at first

Of four bugs planted in training, `chaos` caught three: an open round lost at a restart, a note one round too old, and a second build's note on the same key. A learner that ignored disputes passed.
The run's disputes all come early, and the learner was being killed and cut off at that time. A run now ends by disputing a verdict that has certainly been learned, with no fault after it.

The made-up notes are faint, and move no weight by more than about 0.01. I expected that to leave the real searches alone, but one dial was a switch that flipped at any weight above zero. It put off the first plan on a
5-node network from 0.01 to 0.13 CPU-seconds, and a request with `--time 0.5` found none.
