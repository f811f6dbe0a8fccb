# Figures of earlier releases

[The last section](#releases-060-and-070-and-early-builds-of-080) has those of 0.6.0 and 0.7.0. The others stood in the manual until release 0.6.0, and keep their wording. They are of release 0.4.0 unless they say otherwise. Commands run from a checkout, with `.venv/bin/python`.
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

`python -m benchmarks.search.learning`, on 8-core AMD EPYC virtual machines. The figures say how many times as fast as an untrained search each arm is, as the geometric mean of CPU seconds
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

`python -m benchmarks.search.sizes polish testbed/data/records FOLDER --seconds 60` shortens each record on one core of a busy 32-core AMD EPYC. Of the 23 records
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

`python -m benchmarks.check.checker` starts with small checks, in wall time:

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

`python -m benchmarks.check.recheck_latency --seed 7 --seconds 20`:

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

Measured on a 32-core AMD EPYC virtual machine that ran nothing else, with `.venv/bin/python -m benchmarks.interfaces.start_up --samples 8 --hits 10`.
Each figure is the median of three runs' medians, from process start to exit, with the range of those medians.

| `rbfoundry search --first`, against two liars | Milliseconds |
|---|---|
| On an empty folder, starting and stopping a cluster of 32 workers | 498 (463 to 604) |
| Answered from a running cluster's ledger, with `--cluster` | 183 (177 to 212) |
| The same with `--data` | 239 (233 to 287) |

## Commands and calls

`python -m benchmarks.interfaces.engineers commands api` gives these medians, in milliseconds, with 4 workers and 5,000 saved requests. They come from one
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

`python -m benchmarks.interfaces.administration` times an operator's commands, here under the same conditions.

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

## Releases 0.6.0 and 0.7.0, and early builds of 0.8.0

This is the whole of the manual's page as it stood at ad3b774f, in its wording. "This release" means a build between 0.7.0 and that commit.

Each figure has its command and machine. They are of release 0.6.0, unless they say otherwise. Those of plans on a network and of the library are of this release. Commands run from a checkout, with `.venv/bin/python`. A figure in bold misses its target.
[The journal](release-timing.md#050-against-060) compares this release with 0.5.0, run by run.

[The figures of earlier releases](figures-of-earlier-releases.md) cover what was not measured again: mixes of requests, unseen fault models, answers from the ledger, writing a rollout, the library, polishing,
the checkers' speed and agreement without a network, evidence folders, many live runs at once, the ledger, the foundry's fault tests, and most commands and calls.

### Waiting for an answer

These ran on an idle 32-core AMD EPYC virtual machine with 32 workers and default options, each from an empty ledger and to the live-confirmed answer. Each row covers three runs.
The first and last are of this release, in turn with 0.7.0 and with `--seed` 15501 to 15503, and the others are of 0.7.0. All answers were checked afterwards, and their protocols proved again. All were right, and none was
dearer than an earlier one. Each command starts `python benchmarks/mixes.py`. With under 100 requests, the p99 is the worst.

| What | Command | p50 | p99 | Target for the p99 |
|---|---|---|---|---|
| A first-time request with a tight budget; all 36 got a protocol | `tight --samples 10` | 1.0 to 1.1 s | **1.6 to 2.8 s**, against 1.8 to 2.9 s | 1.5 s |
| A first-time request with a loose budget, for `crash:C` or `byzantine:1`; all 36 were optimal | `settled --samples 10` | 0.30 to 0.37 s | 0.43 to 0.46 s | 1 s |
| The same for `byzantine:2`, uniform, mixed or two models | `open --samples 6` | 1.9 to 2.0 s | 3.2 to 3.7 s | 5 s |
| A burst of 200 over 50 shapes | `burst` | 2.4 to 3.5 s | **4.8 to 5.5 s**, against 5.5 to 5.9 s | 3.5 s |

- A tight budget is the optimum for `crash:3` and `byzantine:1`. For the four sets of models of `open`, it is drawn between the record and 8% over it. The search was tuned on these models.
- For `byzantine:2` with `crash:3`, the record above n=9 is the one at n=9 with listeners added. The search often beats that by 6 to 14%, so those budgets are less tight than the others.
- No answer of `open` was dearer than the record. The target is 8% over it.
- In a burst each set of models gets little CPU time. The median answer equalled the record. The worst of each run was 10.5 to 18.4% over it, against 9.2 to 11.1% in 0.7.0.

These ran on 32 idle cores with 0.6.0. The first row is one run, from before the last changes to the scheduler, and the second covers three.

| `python -m benchmarks.scheduler.` | Measured | Target |
|---|---|---|
| `networks fleet --groups 500 --others --strike --seconds 110`: the first 110 s of 500 requests, while the leader, a coordinator and a fifth of the workers fail | Workers were 98% busy. Ten first-time requests of others took at most 7.3 s, and their repeats at most **0.13 s** | 90%, 15 s and 0.1 s |
| `stand_ins --seconds 5`: 2,000 workers and 5,000 searches | The longest turn of the coordinator took 17 to 20 ms, it used at most 338 MiB, and a takeover took **2.7 to 3.2 s** | 20 ms, 500 MiB and 2 s |

### Fleet

In three runs of 0.7.0 on 32 idle cores, `python -m benchmarks.fleet` answered and confirmed all 389 groups of the example fleet in 56 to 58 s, against a target of 60 s.
The worst group was at most 2.5% over its record, against a target of 3%.

`python benchmarks/inventory.py` reads 42,000 controllers with 14 columns. In three runs on a busy machine, start-up included, a CSV file took 2.3 to 2.7 s and 121 MiB,
and a workbook 3.5 to 4.3 s and 233 MiB. The targets are 5 s and 300 MiB. Of 40 inventories that were written without sight of the reader, none was misread, and 16 of the 20 ordinary ones asked nothing.

`python -m benchmarks.fleet --proposals` and `python -m benchmarks.fleet_status` time the changing of that fleet, on 32 idle cores and from a warm ledger.

| What | Seconds | Target |
|---|---|---|
| A dry run in which all 389 groups are new | 2.9 to 3.3 | 5 |
| A dry run that renews the keys of all groups, with `--offline`, on a busy machine | 3.8 to **5.4** | 5 |
| The same without it, when no controller answers | 4.5 to **5.9** | 5 |
| The same when stand-ins on that machine answer | **6 to 7** | 5 |
| Applying a proposal for all groups | 12.5 to 13.1 | |
| `fleet status` for 4,200 stand-ins, of which a tenth are silent | 6.9 to 7.3 | 10 |

### On 504 workers

The workers ran on 63 virtual machines of 8 cores, with each replica and coordinator on a machine of its own. The machines are joined by tunnels, and their processors may differ by up to a factor of two.
These are single runs of `python -m benchmarks.network_fleet --cluster ADDRESS`, and all their plans were proved again. They are of this release, but from before a batch stopped waiting long for a slow proof,
and before its writes yielded to other engineers'. [The journal](../requests/where-the-time-goes.md) shows where the time went.

| Groups on networks | 90% are answered in | The command takes | Target |
|---|---|---|---|
| 400, which took 33 s in an earlier release | 13 s | **59 s** | 6 s |
| 4,000 | 71 s | **174 s** | 60 s |
| The same, while the leader, the active coordinator and 48 workers die | 73 s | 191 s | 1.5 times as long |

Beside the 4,000 groups, other engineers waited **up to 17 s** for a new network, against a target of 5 s.

In release 0.6.0, `python -m benchmarks.hardest ADDRESS` met five hard budgets in medians of 4.7 to 40 s on 32 workers, and of 1.9 to 5.5 s on 504. That is **1.7, 2.5, 4.3, 5.0** and 13 times sooner, against a target of ten.

### Reaching the records

`python -m benchmarks.search_targets records` asks for each budget with default options, from an empty ledger, on a 32-core AMD EPYC virtual machine.
A wait runs from the command's start to a proven, saved and live-confirmed answer. The target is 10 s in 9 runs of 10, and the search was tuned on these requests.

| Request | Budget | Runs within 10 s, with `--runs 6` | Seconds |
|---|---|---|---|
| `byzantine:2`, n=7 | 38 | 6 of 6 | 2.2 to 2.8 |
| The same in 4 steps | 40 | 6 of 6 | 1.4 to 1.7 |
| `byzantine:2`, n=9 | 44 | 6 of 6 | 1.9 to 3.8 |
| `byzantine:2`, n=16 | 78 | 6 of 6 | 2.0 to 7.8 |
| `byzantine:2` and `crash:3`, n=9 | 73 | 6 of 6 | 2.2 to 7.2 |
| `byzantine:2` and `crash:3`, n=13 | 89 | 6 of 6 | 1.5 to 2.6 |

Six runs are too few to show 9 in 10. Before the last changes to the search, the budget of 78 was met in time in **13 runs of 15**, and that of 73 in **7 of 9**. Their slowest runs took 13.9 and 23.4 s.
On that build, a loose budget gave 70 to 76 messages in 4.2 to 4.5 s for the two models at n=9, in nine runs. For three liars at n=18 it gave 139 to 146 in 3.2 to 5.3 s, in six.
In three earlier runs, a loose budget for five liars at n=24 gave 389 to 397 messages in 4.7 to 5.0 s, against 449 in 4.4 to 6.0 s in release 0.5.0.

`python -m benchmarks.grid --drawn held-out` times one search on held-out requests from n=4 to 32. Tight budgets took a median of 0.01 CPU seconds, and those close to the
best known 0.07, against 0.04 and 0.22 in release 0.5.0. [The journal](../search/figures-before-the-crowds.md) has the earlier search's figures, also on 504 workers.

### Plans on a network

`python -m benchmarks.network_targets` asks for each example network at the delay of its best known plans, in the same way and on the same machine. Every plan is proved again. The target is 5% over the
best known price in 10 s. These are from one run on idle cores. The search was tuned on these networks.

| Network | Delay, ms | Best known before | Mean price | Seconds |
|---|---|---|---|---|
| `pair-8` | 14 | 78 | 78, which is optimal | 1.1 |
| `vendors-12` | 16 | 87 | 87, which is optimal | 1.3 |
| `triangle-9` | 61 | 284 | 294 | 3.7 |
| | 50 | 285 | 289 | 3.4 |
| `mesh-12` | 66 | 666 | 676 | 4.7 |
| | 34 | 2,324 | 711 | **11.1** |
| `mesh-12-outage` | 47 | 522 | 533 | 4.3 |
| | 34 | 599 | 584 | 7.4 |
| `ring-15` | 37 | 501 | 523 | 9.7 |
| `dual-hub-16` | 74 | 798 | 802 | 5.3 |
| | 50 | 814 | 820 | **14.7** |
| `hard-ring-16` | any | none | 470 | 5.3 |

In 20 more runs, `hard-ring-16` cost 462 to 470.

`python -m benchmarks.shapes --release OLD/.venv/bin/python` times single searches on 49 networks from a generator that [the library](../../docs/internals/shapes.md) was not trained on. They reach the price that 0.7.0 has after 20 CPU seconds
**2.3 times** as fast (1.6 to 3.6), against a target of 10. The ratio of the total times is **1.65**, against 5, and that of the weakest families is about **0.9**.

`python -m benchmarks.network_fleet` confirmed all of its 400 groups in 111 and 118 s, with 1,122 searches and 4,847 plans. Their mean price was 0.997 and 0.999 times that of 0.7.0. But **6 and 33 groups** were over 5% dearer, and the worst 1.84 times.
With `--few-liars` three runs took **52 to 54 s**, against a target of 20, and 1, 5 and 6 groups were over 5% dearer. [The journal](../search/shapes.md) has each idea's gain.

`python -m benchmarks.study` answered about 4,100 variants of 400 groups in 102, 108 and 112 s, with no inversion, against a target of 200 s. Equal and impossible variants are not searched, so those were about 370 requests.

The next table and the next section were measured before the search had a library.

`python -m benchmarks.dense_networks 3 4 5 6` asks in the same way for drawn networks with many faults, which the search was not tuned on. Each row covers three runs.

| Nodes at each site | Faults | Lower bound | Mean price | Seconds |
|---|---|---|---|---|
| 3, 5, 3, 4 | `byzantine:2` and `crash:3` | 448 | 913 to 920 | 7 to 9 |
| 5, 4, 3, 3 | `byzantine:3` | 949 | 1,548 to 1,556 | 8 to 9 |
| 4, 3, 2, 2 | `byzantine:2,crash:1` | 653 | 1,285 to 1,286 | 7 to 8 |
| 2, 3, 3, 5, 2 | `byzantine:2,outage:1@site` | 973 | 2,807 to 2,831 | 8.7 to 9.7 |

### Signed plans and drawn networks

These are of this release, on a loaded machine. `python -m benchmarks.signed_plans OLD/.venv/bin/python --workers 3` compares signed answers with 0.7.0's, by the median of three runs, and proves every plan again.

| Network | `pair-8` | `triangle-9` | `vendors-12` | `mesh-12` | `mesh-12-outage` | `ring-15` | `dual-hub-16` | `hard-ring-16` |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Price in 0.7.0 | 78 | 295 | 87 | 657 | 528 | 608 | 818 | 481 |
| Signed | 54 | 212 | 60 | 477 | 335 | 373 | 607 | 302 |

`python -m benchmarks.topologies 10000 10199` draws 200 rings, chains, hubs, meshes and LANs that the search was not tuned on, and gives each origin 20 CPU seconds.
In one run, 124 got plans and 72 were `impossible`, with or without signatures. **Four got neither,** all with a limit on delay.

### The policy

`python -m benchmarks.trained_cluster thresholds --workers 10 --start shipped --start tuned` trains two clusters of five workers for 30 minutes. It then times their policies against `--policy none` on 138 held-out requests,
with one worker and no library, in CPU time to the cost that an untrained trial reached in 4 s. A search is cut off at 16 CPU seconds. The machine was busy. Figures are geometric means over the requests, with 95% intervals.

| Times as fast | From the shipped tables | From the tuned constants | Target |
|---|---|---|---|
| All requests | **1.69** (1.45 to 1.98) | **1.30** (1.13 to 1.48) | 3, and at least 2 |
| On networks | 2.15 (1.76 to 2.65) | 1.53 (1.29 to 1.83) | |
| Without a network | 1.19 (0.98 to 1.43) | 1.03 (0.85 to 1.23) | |
| All, counting the worker's proofs too | 1.49 | 1.25 | |
| The ratio of the total CPU times | 1.23 | 1.12 | |
| The weakest family, which had two requests | **0.77** | **0.55** | 0.9 |

An earlier run gave 1.63 and 1.30. After the last change to the annealer, the first policy gave 2.28 (1.77 to 2.97) on 68 further network requests. [The journal](../search/trained-cluster.md) has every run.
Training saved 2.6 MB on each replica in that half hour. Workers share one allowance, which comes to 0.53 GB a day at 500 workers.

On networks, [shapes](../search/shapes.md) have since replaced the policy.

Without a network, `python -m benchmarks.threshold_policy compare --runs 10` gave **1.13** times (0.99 to 1.30) on 44 requests with all tables in use, and no gain in total CPU time.
[A second contest](../search/threshold-policy.md#where-each-table-helps), of 8 runs, gave 1.91 without liars and 1.43 with three or more. The two requests for two liars gave **0.72** in the first contest and 1.52 in the second.
Liars and crashes together gave **0.84** to 1.06, so the shipped policy uses fewer tables there, or none. That combination was chosen on the second contest and was not timed again.
The search was changed twice after earlier runs of those requests, so they are not strictly held out.

### The checker

`python -m benchmarks.check.planted_bugs` plants 95 bugs. The tests catch all of them, and none gets a wrong protocol past the re-check.

`python -m benchmarks.network_differential` makes 101,782 different near-miss plans for 2 to 7 nodes, of which 42.5% are verified, in 2,100 CPU seconds. The checker,
the re-checker and a twin with no reductions agree on the verdict and all five costs of each. The two checkers also agree on 4,648 edits of plans for 8 to 16 nodes.
With `--count 0 --large 0 --cuts 57000 --signed 50000 --seed 1`, all three agree on 52,838 plans under cut links and on 51,130 signed ones, of which 8,851 are verified only with the signature.
Proving one of the plans in `testbed/data/networks` with both takes 10 to 140 ms.

### Live runs

These are from one run of `python benchmarks/live_cost.py --runs 4` on 32 idle cores, and give the median wall time and the mean CPU time. The command also starts Python and runs the checker.
The target for a run is 0.6 s and 1.5 CPU seconds.

| `rbfoundry live` | Seconds | CPU seconds |
|---|---|---|
| A ring for `crash:3`, n=16 | 0.51 | **1.91** |
| The per-node record for `byzantine:2`, n=16 | 0.49 | **1.96** |
| The record for `crash:3,uniform`, n=16 | 0.53 | **1.93** |
| The per-node record for `byzantine:2`, n=7 | 0.44 | 0.91 |
| The same as a call of `run_live` | 0.20 | 0.64 |

| `python -m benchmarks.live_campaign`, on a busy machine | Wrong protocols caught |
|---|---|
| `traces --runs 100`: failed cases of the known answers | 100 of 100 |
| `wrong --blind --each 10`: wrong example files, and right ones outside their models | 110 of 110 |
| `unseen --blind --runs 200 --seed 777`: failed near misses | 197 of 200 |

### Fault tests of controllers

| Run | Result |
|---|---|
| [`chaos member` on seven machines](../controller/separate-machines.md), for a pair, `crash:3`, and `byzantine:2` with one and two liars, through 14 power losses | No promise was broken, with 142,721 confirmed broadcasts. An earlier run had broken one, by a bug that is fixed |
| [A separate recorder and judge](recording-the-streams.md), in its last 16 runs of real processes, on networks too | All held, with 101,849 confirmed broadcasts |

[The simulator's entry](../controller/streams-judge.md) lists its sweeps of seeds.

### Controllers

These figures are of today's rules. Each member is a process on one quiet 32-core AMD EPYC virtual machine, and all sync to one disk. This code and release 0.7.0 took turns on the same traffic, three
times each, and every run is listed. Every correct member's deliveries are compared with what each origin sent, in order. Misses are in bold.

```sh
python benchmarks/controller/targets.py --seconds 8 --seed 6301     # in each checkout in turn
```

Sixteen members run a discovered protocol of 99 messages in 3 steps for `byzantine:2`. They send 500 alarms of 300 bytes a second at random times, half of them from one
member. A delay runs from when an alarm is due until a member's program has it. Times are in ms.

| Scenario | Target for the p99 | p99 | p99 of 0.7.0 | Median | Median of 0.7.0 |
|---|---|---|---|---|---|
| `loopback` | 20 | **27, 30, 33** | 42, 37, 38 | 13 to 15 | 17 to 18 |
| `sites`: four sites with a round trip of 20 ms, 1% loss each way, and two members of one site down | 100 | 70, 71, **157** | 79, 97, 78 | 38 to 40 | 44 to 57 |
| `spam`: two liars broadcast alarms as fast as the group takes them | 100 | 42, 49, 44 | 54, 82, 58 | 16 to 20 | 20 to 30 |
| `files`: the liars broadcast payloads of 1 MiB | 100 | 83, 90, 79 | 129, 107, 106 | 25 to 29 | 53 to 54 |

Nine more runs of `sites`, on a host that was busy at times, had a median p99 of 83 ms against 97. The worst were **278** and 292. [The journal](../controller/streams-speed.md) lists them all.

At this rate most batches hold one alarm, so batching saves nothing. An alarm waits for four syncs in a row, and the busiest
member uses about two thirds of a core. Between sites the benchmark delays and drops IP packets, so the kernel's TCP recovers them, at a cost of at least one round trip each.
With `--round-trip-ms 40`, release 0.6.0 had a p99 of **128 to 132** ms there, or 85 to 87 ms with `--datagrams`.

| Figure | Target | Measured | 0.7.0 |
|---|---|---|---|
| `rate`: alarms a second, when all 16 send as fast as they can | 10,000 | 28,700; 27,400; 28,600 | 18,900; 21,900; 21,400 |
| `idle`: bytes a second that seven members send in all | 500 | 294 each time | 392 each time |
| `lone`: segments in three seconds with one alarm, for seven members and 43 messages | 85, of which 42 are heartbeats | 85 each time | 85 each time |
| The same in bytes | | 15,133 each time | 13,422; 13,054; 13,790 |
| The largest member's peak memory in any scenario | 100 MiB | 80, 79, 79 | 71, 74, 72 |

Bytes and segments are the kernel's count, without TCP's headers and bare acknowledgements. A run of `rate` lasts only two to three seconds.

The next table is for a large setting under `byzantine:2`, with a 2 Mbit/s uplink for each member. The whole group and its proxies are in one process. Delays are medians in ms,
until the last member has the alarm, and each cell has the range of three runs.

```sh
python -m benchmarks.controller.links --n 7 --protocol testbed/data/records/n7/byzantine2-n7-49-at-4.rbp
python -m benchmarks.controller.links --n 16 --kib 128
```

| Group and setting | Copies for each peer (target 1.3) | The setting takes | Others' alarms, calm | Beside the setting (target: 200 ms more) | Its origin's urgent alarms |
|---|---|---|---|---|---|
| n=7, 256 KiB | 1.06 to 1.07 | 6.8 to 6.9 s | 22 to 26 | 27 to 31 | 58 to 75, at worst 163 |
| The same with 0.7.0 | 1.05 to 1.06 | 6.8 s | 23 to 29 | 27 to 29 | 51 to 73, at worst 154 |
| n=16, 128 KiB | 1.19 to 1.20 | 8.7 s | 47 to 55 | 63 to 82 | 170 to 203, at worst 343 |
| The same with 0.7.0 | 1.11 | 8.6 to 8.7 s | 45 to 52 | 73 to 85 | 181 to 182, at worst 419 |

### Starting a command

The three easy requests of `python -m benchmarks.search_targets families` take **0.47 to 0.54 s** with `--first`, from an empty folder on 32 idle cores. These are medians of five, in three runs, and four of the nine
met the target of 0.5 s. The slowest request took 0.62 s. With its live run, `crash:3` at n=7 takes 0.82 to 0.91 s. Later changes added about 7 ms on a busy machine.

When a running cluster answers a request on a ring of 15 from its ledger, the command uses 0.18 CPU seconds on a busy machine.

### Missed targets for speed and cost

Benchmarks measure these, so they have no tests.

| Part | What is missed |
|---|---|
| Search | A rare origin ends at two to four times its usual price. Where a vendor lies beside a crash, the cheapest plan can take minutes to prove |
| Search | A budget of 78 for `byzantine:2` at n=16 took over 10 s in 2 runs of 21. A loose budget for `byzantine:2` with `crash:3` at n=9 gives 70 to 76 messages, and the best known is 67 |
| Policy | It gains less than two times. The gain comes from the shipped tables, which a small cluster hardly changes in half an hour. Some requests are slower with it, and the guard needs about 8,000 contests to see a loss of 10% |
| Scheduler | In a burst of 200 requests on 32 cores, answers can be dearer than when asked alone. With thousands of open requests for the same few sizes and faults, a worker waits about 0.1 s between jobs |
| Scheduler | With over 600 workers, a paused worker's search may take 2.4 s to move instead of 1 s. With 2,000 workers and 5,000 searches, a takeover takes over 2 s |
| Scheduler | A repeated request on a network waits for a worker if the atlas has meanwhile gained a plan that must be priced for it |
