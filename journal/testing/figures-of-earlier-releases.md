# Figures of releases 0.4.0 and 0.5.0

These stood in the manual until release 0.6.0, and keep their wording. They are of release 0.4.0 unless they say otherwise. Commands run from a checkout, with `.venv/bin/python`.
A figure in bold misses its target. [Figures](../../docs/figures.md) has those of the present release.

## Waiting for an answer

These ran on a 32-core AMD EPYC virtual machine with 32 workers and default options, each from an empty ledger and to the live-confirmed
answer. Each row covers three runs, on seeds that nothing was tuned on. Every answer was proved again afterwards. All were right, and none was
dearer than an earlier one. The rows for `tight`, `settled`, `open` and `burst` without `--unseen` are of release 0.5.0. Each command starts `python benchmarks/mixes.py`. With under 100 requests, the p99 is the worst.

| What | Command | p50 | p99 | Target for the p99 |
|---|---|---|---|---|
| A first-time request with a tight budget; all 54 got a protocol | `tight --samples 18` | 0.95 to 1.1 s | 2.1 to 3.7 s | |
| A first-time request with a loose budget, for `crash:C` or `byzantine:1`; all 60 were optimal | `settled --samples 20` | 0.28 to 0.30 s | 0.36 to 0.42 s | 1 s |
| The same for `byzantine:2`, uniform, mixed or two models | `open --samples 8` | 2.0 to 2.2 s | 3.6 to 3.7 s | 5 s |
| The same for five other sets of models; the slowest was always `byzantine:3` | `open --unseen --samples 5` | 1.5 to 1.8 s | 3.7 to 3.8 s | 5 s |
| A burst of 200 over 50 shapes | `burst` | 1.3 to 1.7 s | 4.1, 4.5 and **5.5 s** | 5 s |
| A burst with those other models added | `burst --unseen` | 1.5 to 4.1 s | 4.4, **5.04** and **6.6 s** | 5 s |
| The 220 loose requests of a mix | `mix --seconds 30` | 21 to 25 ms | 2.1 to 2.7 s | 5 s |
| Those of its requests that got a protocol | | 20 to 21 ms | 2.1 to 8.0 s | |
| All its 495 to 516 requests | | 19 ms | 23.9 to 24.1 s | 30 s |
| An open budget asked again after it | | 5 to 9 ms | 20 to 28 ms | 0.1 s |
| The loose requests of a mix while the leader, the active coordinator and a fifth of the workers freeze | `faults --seconds 30` | 20 to 39 ms | 2.2 to 3.4 s | |
| All requests of that mix | | 14 to 18 ms | 24.0 to 25.0 s | 30 s |
| An open budget asked again after it | | 5 to 10 ms | 13 to 32 ms | 0.1 s |
| `--first` with a loose or committee-sized budget, which skips the live run | `first --samples 20` | 49 to 53 ms | 92 to 120 ms | |
| Requests that the ledger answers, at **4,170 to 4,640 a second** from 64 connections to one coordinator | `hits` | 13 to 15 ms | 21 to 23 ms | 25 ms at 5,000 |

- A tight budget is the optimum for `crash:3` and `byzantine:1`. For the four sets of models of `open`, it is drawn between the record and 8% over it. The search was tuned on these models.
- For `byzantine:2` with `crash:3`, the record above n=9 is the one at n=9 with listeners added. The search often beats that by 6 to 14%, so those budgets are less tight than the others.
- The median answer of `open` equalled the record. The worst of each run was 0 to 4% over it, against a target of 8%.
- In a burst each set of models gets little CPU time. The median answer equalled the record. The worst was 10% over it in two runs, and 40% in the third.
- In the run with the 6.6 s, the virtual machine waited for its host's CPUs for 3% of its CPU time. In the table's other runs it waited for under 2%.

## Fleet

On the same machine, in three runs of release 0.5.0, `python -m benchmarks.fleet` answers and confirms all 389 groups of the example fleet in 56.0 to 58.2 s, against a target of 60 s.
The worst group equalled its record in one run, and was **5.0%** over it in two, against a target of 3%.

On a busy machine with 10 workers, `rbfoundry fleet examples/fleet.csv --time 3 --rollout DIR` took 41 s from an empty ledger, and wrote synced folders for all 4,200 controllers. Proving again and writing took about 17 s of that.
The first 20 groups were then started from their folders, one group at a time, and every member delivered every member's broadcast.

## The library

`python -m benchmarks.learning`, on 8-core AMD EPYC virtual machines. The figures say how many times as fast as an untrained search each arm is, as the geometric mean of CPU seconds
an answer over 16 held-out requests, with about 230 searches each. Half of the requests have faults that training never met. For one request, a difference of a tenth can be noise.

| The search is given | All requests | Faults met in training | New faults | By request |
|---|---|---|---|---|
| The learner's library | **1.8** (target 3) | 2.9 | 1.06 | **0.88** (target 0.9) to 17 |
| The library without the request's own faults | 1.1 | 1.2 | 1.06 | 0.84 to 3.9 |
| The coordinator's seeds from other sizes, and no library | 1.2 | 1.3 | 1 | 0.53 to 2.9 |
| Both, as in a cluster | 1.9 | 3.6 | 1.06 | 0.81 to 23 |

All of this gain is reuse of the ledger's protocols. On a cluster of 8 workers, the wait with `--first` for the same requests
was 1.1 and 1.4 times as short with the learner as without it, in two trials of 8 runs.

## Polishing

`python -m benchmarks.search polish testbed/data/records FOLDER --seconds 60` shortens each record on one core of a busy 32-core AMD EPYC. Of the 23 records
of over 20 lines, 22 end with at most two thirds of their lines, and the median has 38% of them. `byzantine2-n8-40-at-7` goes from 45 lines to **31, where two thirds is 30**.
The search's own protocols in `examples/records` match or beat 18 of those 23. For 17 there is one with at most two thirds of the lines; **`byzantine2-n7-49-at-4` has 26 against 22**.

## The checker

These are CPU times on one core of a 32-core AMD EPYC that was busy with other work, from one run.

`python -m benchmarks.check.per_node --seed 9 --walks 30` includes parsing, costs and the key, and compares every
verdict with the re-checker's. The finds, the edited records and the irregular votes are fresh: the checker was not tuned on them.

| Protocols | Median | p99 | Slowest | Slowest with the re-check |
|---|---|---|---|---|
| The 32 records, under each of their models | 8 ms | | 20 ms | 59 ms |
| 90 passes of records with listeners, n of 12, 16 and 28 | 9 ms | | 51 ms | 0.11 s |
| 131 passes of the search's finds, with up to 3 liars or 4 crashes and n of 12 to 32 | 9 ms | 98 ms | 0.13 s | 0.76 s |
| 222 passes of edited records | 8 ms | 0.12 s | 0.15 s | 0.47 s |
| 138 failures of edited records | 6 ms | 52 ms | 60 ms | 0.24 s |
| `testbed/check/irregular-n16.rbp` | | | 50 ms | 0.13 s |
| 20 irregular votes at n=16, `byzantine:2` | 0.24 s | | 4.1 s | 4.3 s |

Heavily edited protocols with three votes in a row at n=16 are **not decided within 10 s** ([journal](../proof/checker-sweep.md#what-is-left)).

`python -m benchmarks.checker` starts with small checks, in wall time:

| Check, in process | Median | p99 |
|---|---|---|
| Bracha, n=7, `byzantine:2`: 31 states | 0.37 ms | 0.69 ms |
| Bracha, n=16, `byzantine:2`: 49 states | 0.39 ms | 0.83 ms |
| 423 verified known answers, all right | 0.61 ms | 5.5 ms |
| 522 failed known answers, all right | 0.83 ms | 3.2 ms |

`python -m benchmarks.differential --stage-states 2000 --literal-states 1000` finds no disagreement in 210,000 near-miss
protocols, in 4,700 CPU seconds once they are made. Both sides decided 201,724 with n of 4 to 16, of which 85,926 are verified,
and 29,988 of the cases have one role a node. The checker left 539 undecided at its cap, and the re-checker none.

## The re-checker and evidence folders

These are CPU times on one core of a 32-core AMD EPYC that was busy with other work, from one run. They include both costs.

`python -m benchmarks.recheck_latency --seed 7 --seconds 20`:

| Protocols | Median | p99 | Slowest |
|---|---|---|---|
| The 32 reference records, under each of their models | 7 ms | | 59 ms |
| The search's own records, 111 checks | 4 ms | 63 ms | 67 ms |
| 144 records for two models, grown to n of 10 to 16, some of which fail | 33 ms | 169 ms | 213 ms |
| 71 finds for three or four faults or two models, n of 10 to 16, tuned on | 6 ms | | 602 ms |
| 62 such finds, held out | 8 ms | | 326 ms |
| 758 fresh passes with one role a node, n of 7 to 24 | 16 ms | 323 ms | 1.2 s |
| 442 fresh failures with one role a node | 22 ms | 181 ms | 308 ms |
| 20 votes at n=16 in which each node hears its own set | 182 ms | | 424 ms |
| 13 votes sent with `next`, n of 14 to 16 | 353 ms | | 1.4 s |
| 24 committees and rings, n of 7 to 16 | 1 ms | | 6 ms |
| 322 known passes, n of 7 to 16 | 2 ms | 11 ms | 56 ms |
| 6 textbook protocols, n=32 | 16 ms | | 466 ms |

The fresh protocols are random edits of the records and of Bracha's protocol, with listeners added. A whole
`rbfoundry check` of a reference record, with Python's start and both checks, takes 0.24 s at the median and 0.29 s at most
(`python benchmarks/check/commands.py --jobs 1`).

`python -m benchmarks.check.cycles --walks 500`, with five seeds, compares the re-checker and its solver alone with another
encoding on 125,000 small protocols that are rich in cycles, of which 24,059 are verified. No answer differs, and neither
does the exported CNF on the 5,000 for which it is solved. None of the 246,734 placements that the branch and bound rules
out has a violation. The tests catch all 28 bugs that `python -m benchmarks.check.recheck_bugs` plants.

`python -m benchmarks.check.evidence` exports each record and runs the folder's `run-sat.sh`, with Debian's CaDiCaL and
drat-trim. All 32 pass, drat-trim accepts every proof, and all 32 fail once a wrong rule is added. In wall time, the
script takes 0.6 s on the median record and 6.1 s on the slowest. The slowest export takes 3.0 s, and the largest proof is 13 MB.

## Live runs

`python benchmarks/live_cost.py --runs 4`, and `--runs 64 --jobs 32` for the last column, on a quiet 32-core AMD EPYC. Each
figure is the median of three such measurements. The command also starts Python and runs the checker.

| Protocol | `run_live` | `rbfoundry live` | 32 at once |
|---|---|---|---|
| A ring for `crash:3`, n=16 | 0.25 s, 1.20 CPU s | 0.45 s, 1.42 CPU s | 17.5 runs a second, **1.55** CPU s each |
| The per-node record for `byzantine:2`, n=16 | 0.25 s, 1.20 CPU s | 0.44 s, 1.39 CPU s | 19.5, **1.51** |
| The record for `crash:3,uniform`, n=16 | 0.25 s, 1.19 CPU s | 0.48 s, 1.44 CPU s | 17.2, **1.61** |
| The per-node record for `byzantine:2`, n=7 | 0.17 s, 0.52 CPU s | 0.38 s, 0.74 CPU s | 44, 0.65 |

The target is 0.6 s and 1.5 CPU seconds. The slowest command took 0.53 s. On a host that was busy with other work, a run at n=16 took 1.48 to **1.71** CPU seconds, and up to **2.0** with more than one process for each core.

With `python -m benchmarks.live_campaign`, on the same kind of machine while it was busy with other work:

| Arguments | Result |
|---|---|
| `discovered --runs 120 --each 2 --seed 61000` | 120 of 120 confirmed, over 75 discovered protocols, n of 7 to 16 and 8 fault models. |
| `discovered --n 7 16 --runs 24 --jobs 8`, with three fault models, held to 2 cores | 24 of 24 confirmed. The longest took 10 s. |
| `discovered --n 7 --faulty 2 3 --host ...`, on seven virtual machines, two of which lost power 8 times in all | 71 of 71 confirmed, 13 of them with a machine lost. The longest took 10.5 s. |
| `traces` | All 522 failed cases of the known answers are caught, each with the violation that `check` named. |
| `wrong --blind --each 10` | Blind runs catch the four wrong example files at two sizes each, and three right ones outside their models, in 110 of 110 runs. |
| `unseen --blind --runs 300 --seed 900` | 298 of 300 failed near misses are caught. Nothing was tuned on them. |
| `unseen --blind --records --runs 200 --seed 901` | 198 of 200 failed near misses of the per-node records are caught. |

## The ledger

These ran on a 32-core AMD EPYC virtual machine that ran nothing else, with five replica processes on one disk. Each row gives the range of three runs.
The verdicts come from real searches and are about 1,100 bytes each before compression. 94% are passes, which cost the most to vet.

| `python -m benchmarks.ledger.load --seconds 5 --verdicts 150000 --rate 10000` | Measured | Target |
|---|---|---|
| Saved verdicts a second, flat out | 23,500 to 24,300 | 10,000 |
| The same with `--mostly-failures --verdicts 100000` | 21,500 to 23,000 | 10,000 |
| Saving a batch, with 10,000 a second offered in uneven bursts | p50 28 to 33 ms; p99 88 to 96 ms | |
| Writes resume after the leader is killed at that rate | 0.17 to 0.34 s | 2 s |
| The same, with the leader frozen and its connections open | 0.56 to 0.60 s | |
| p99 of a look-up among 200,000 verdicts | 1.8 to 2.6 ms | |
| Memory of the largest replica | 0.13 GB, and 0.15 GB of vetting processes | |

With `--preloaded 5000000 --verdicts 100000 --seconds 3`, in one run on a busy machine of the same kind, the ledger saved 20,300 verdicts a second. The p99 of a look-up
was 4.4 ms, and an empty replica of 1.5 GB was rebuilt in 11 s. Three writers, with two batches under way each, reached 9,900 and 17,400 in two runs.

| Command | Result |
|---|---|
| `python -m benchmarks.ledger.simulation` | 20,000 of 20,000 seeds pass with `--seeds 20000 --first 200000`, in 8 minutes on three busy cores. They hold 71,800 old disks, 30,900 wiped ones and 10,800 attestations. 2,000 of 2,000 pass with `--slow-appliers`. In release 0.5.0, 10,000 from `--first 7000000` pass, and 10,000 from `--first 7100000` with `--slow-appliers` |
| `python -m benchmarks.ledger.model` | The model holds with two campaigns and two restarts (9.9 million states), three campaigns and one restart (34 million), and two campaigns, a restart and an outage or attestation (5.4 million) |
| `python -m benchmarks.ledger.model 2,2,0,0,1 3,1,0,0,1 2,1,1,1,1` | Release 0.5.0: it holds at the same bounds with disk errors and further named disks (10, 36 and 29 million states). `3,0,1,1`, three campaigns and such an attestation, filled 12 GB at 103 million states, unfinished and without a violation |

## Fault tests of the foundry

All [the promises](../../docs/internals/chaos.md#the-promises) held on one machine. The run on 12 machines is of an **earlier build** of 0.4.0, before the present scheduler, learner,
checker kernels and transport. It judged the first 15 promises, and they held.

| | `chaos --seed 306 --images --workers 4` | `chaos record --seed 201 --patience 120`, then `chaos check` |
|---|---|---|
| Machines | One shared 32-core AMD EPYC | 12 AMD EPYC virtual machines with 37 cores in all, and 18 workers |
| Faults | 102, with each of the ledger's 25 kinds | 28, listed below |
| Calls recorded | 19,100 in 139 s | 55,495 in 341 s |
| Verdicts read back | 23,441 | 81,045 |

On the 12 machines, all five replicas lost power twice, and so did coordinators, workers and the learner at other times. There were four partitions, pauses, an old and an empty disk,
slow and full disks, and a lossy network. One replica's machine was replaced. At the end, the leader's machine and one more were destroyed. Their network and processors vary in speed.

| On the 12 machines | |
|---|---|
| Acknowledged verdicts, none lost or changed | 79,500 |
| Requests, checks and audits, none lost or changed | 4,686 |
| Answers with default options, each after its winner's live run | 875 |
| Answers that were `impossible`; `optimal` | 293; 1,787 |
| Answers compared with an earlier protocol of their own or a smaller size, none dearer | 2,538 |
| Ledgers restored, from a backup and from each surviving disk | 4 |
| Longest wait for a write | 6.2 s |

## Starting a command

Measured on a 32-core AMD EPYC virtual machine that ran nothing else, with `.venv/bin/python -m benchmarks.start_up --samples 8 --hits 10`.
Each figure is the median of three runs' medians, from process start to exit, with the range of those medians.

| `rbfoundry search --first`, against two liars | Milliseconds |
|---|---|
| On an empty folder, starting and stopping a cluster of 32 workers | 498 (463 to 604) |
| Answered from a running cluster's ledger, with `--cluster` | 183 (177 to 212) |
| The same with `--data` | 239 (233 to 287) |

## Commands and calls

`python -m benchmarks.interfaces commands api` gives these medians, in milliseconds, with 4 workers and 5,000 saved requests. They come from one
run on a 32-core AMD EPYC virtual machine that was busy with other work (load average about 70), so compare the columns with each other
rather than with the other sections. A command's time includes starting Python.

| Command | Small input | Large input | The two inputs |
|---|---|---|---|
| `--help` | 165 | | |
| `search`, impossible | 167 | 182 | 4 and 31 nodes |
| `search --first`, from an empty folder | 1,268 | 1,650 | 4 and 32 nodes |
| `search --first`, from the ledger | 270 | 232 | the same |
| `submit`, `fetch`, `follow`, `cancel` | 179 to 241 | 204 to 238 | the same |
| `check` | 301 | 280 | Bracha at 4 and 31 nodes |
| `export` | 358 | 905 | the same, with a DRAT proof |
| `live` | 685 | 1,456 | Bracha at 4 and 16 nodes |
| `show`, `replay` | 186 to 211 | 149 to 202 | failures at 5 and 31 nodes |
| `requests` | 196 | 392 | 10 and 1,000 rows |
| `atlas`, `status` | 232 to 272 | | |

| Call or page | Small input | Large input | The two inputs |
|---|---|---|---|
| `Client.search`, from the ledger | 13 | 14 | 4 and 32 nodes |
| `request`, `cancel` | 4 to 10 | 5 to 9 | the same |
| `requests` | 9 | 288 | 10 and 1,000 rows |
| `requests`, filtered by size | 15 | 85 | a size that nearly all have, and one that none has |
| `submit_check`, to its verdict | 151 | 161 | failures at 5 and 31 nodes |
| `show`, `status`, `alarms`, `atlas` | 5 to 18 | | |
| The console's pages | 5 to 28 | | requests, keys, lists, health and atlas |

`python -m benchmarks.administration` times an operator's commands, here under the same conditions.

| Command | One request saved | 5,000 requests saved |
|---|---|---|
| `token`, `login`, `console`, `status`, `ledger status` | 185 to 349 | 174 to 266 |
| `token --revoke`, which waits a second by design | 1,304 | 1,262 |
| `ledger backup`; `ledger restore` | 448; 470 | 483; 900 |
| `withdraw --dry-run`; `audit` | 237; 798 | 633; 2,342 |
| `up` and `down` | 1,563 | 1,503 |

## Controllers: 0.6.0 against 0.5.0

| Scenario | Target for the p99 | p99 | p99 of 0.5.0 | Median | Median of 0.5.0 |
|---|---|---|---|---|---|
| `loopback` | 20 | **26, 24, 26** | 25, 23, 26 | 11 to 14 | 10 |
| The same on a RAM disk, with `TMPDIR=/dev/shm` | | 17, 19, 17 | 15, 16, 24 | 6 | 4 to 5 |
| `sites`: four sites with a round trip of 20 ms, 1% loss each way, and two members of one site down | 100 | 70, 70, 72 | 74, 73, 71 | 38 to 39 | 35 to 37 |
| The same with 20 ms each way, `--round-trip-ms 40` | 100 | **128, 132, 129** | 286, 279, 277 | 66 to 69 | 68 to 70 |
| The same with `node --datagrams` | 100 | 85, 87, 86 | | | |
| `spam`: two liars broadcast alarms as fast as the group takes them | 100 | 45, 42, 55 | 159, 152, 137 | 16 to 17 | 60 to 79 |
| `files`: the liars broadcast payloads of 1 MiB | 100 | 98, 75, 72 | 274, 133, 135 | 30 to 34 | 35 to 45 |

At this rate most batches hold one alarm, so batching saves nothing, and an alarm on loopback is 1 to 3 ms slower than in 0.5.0. It waits for four syncs in a row, and the busiest
member uses about two thirds of a core. Between sites the benchmark delays and drops IP packets, so the kernel's TCP recovers them, at a cost of at least one round trip each.

| Figure | Target | Measured | 0.5.0 |
|---|---|---|---|
| `rate`: alarms a second, when all 16 send as fast as they can | 10,000 | 18,300; 19,800; 20,600 | 2,300; 2,500; 2,400 |
| `idle`: bytes a second that seven members send in all | 500 | 392 each time | 2,814 each time |
| `lone`: segments in three seconds with one alarm, for seven members and 43 messages | 85, of which 42 are heartbeats | 85 each time | 211, 211, 169 |
| The largest member's peak memory in any scenario | 100 MiB | 68, 69, 68 | 87, 86, 84 |

Bytes and segments are the kernel's count, without TCP's headers and bare acknowledgements. A run of `rate` lasts only two to three seconds.
The medians, `spam`, `idle`, `lone` and the first row of `sites` are from earlier runs of this release. Sixteen members that all flooded the group with files peaked at 96 MiB in one run.
