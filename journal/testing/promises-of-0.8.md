# The promises of 0.8.0, and what checks each under faults

This list was drawn up by a model that wrote none of the product, from the project's brief, the specification of the language, the manual and the changelog. It has one testable claim in each row, and leaves out speeds.
The ids are those in the names of the recorders' tests, and are never reused. [The last check](last-check-of-0.8.md) has the runs.

The last column names the checks that judge a record of real processes under load and faults. "None" means that no such record tests the promise. Most of those have ordinary tests, or a simulator, in `tests/`.

| In the last column | Is |
|---|---|
| chaos 1 to 18 | That promise in the report of `python -m testbed chaos` |
| group 1 to 10 | That promise in the report of `python -m testbed chaos controllers` |
| cluster, batches, checkpoints, commands, shapes, withdrawals, learning | That recorder in `testbed/recorders/cluster`. Its tests have the row's id in their names, unless a name is quoted |
| starts `name` | That method of the judge in `testbed/recorders/controllers`. `heal` is what the recorder demands after each step |

## Standing rules

| Id | Promise | Checked by |
|---|---|---|
| R1 | A process that is killed, paused, cut off or restarted costs time, and makes no answer wrong | All the rows below |
| R2 | A process with an old or empty disk neither votes nor answers until it has caught up | chaos 9; cluster L4; starts `sets`, `order` |
| R3 | What was reported as saved or confirmed is never lost | chaos 2, 6; cluster B2, B6; group 7; starts `sets` |
| R4 | Programs that follow a release's manual go on working, or the changelog says what to change | None |
| R5 | Every later release opens what an earlier one stored | None |
| R6 | A file as people really save it reads like a clean one, or the error names the cause | None |
| R7 | A user's text stays text in pages, commands and spreadsheets | None |

## The brief

| Id | Promise | Checked by |
|---|---|---|
| B1 | "Verified" needs every partition of the search accounted for. A gap is "inconclusive" | chaos 1; cluster S2 |
| B2 | A verdict on three of five replicas outlasts any two machines, and is never rewritten | chaos 2; cluster; commands |
| B3 | The trace of every failure replays to its violation | chaos 3; cluster and shapes, with a replayer of their own |
| B4 | No independent check refutes a verified protocol | chaos 4; shapes, batches and commands, by random runs |
| B5 | In a live run all correct nodes deliver the same set, with nothing doubled or forged | chaos 5; cluster |
| B6 | A job may wait, but is not lost | chaos 6; cluster |
| B7 | Only proven protocols are returned, and winners run on real nodes | chaos 4, 5; cluster J4, J7 |
| B8 | The learner counts no verdict twice, and no stale one | chaos 7; cluster |
| B9 | The system scales to hundreds of workers and billions of states | None. Benchmarks measure it |

## Verdicts and shards

| Id | Promise | Checked by |
|---|---|---|
| V1 | Both checkers, the replayer and the node implement one semantics, with signatures and cut links | cluster, against known verdicts; batches B4 |
| V2 | A pass needs balanced accounts, and the re-checker's agreement on the outcome and costs of the same text | chaos 1, 4 |
| V3 | A limit, an error or a disagreement is inconclusive, with its reason | chaos 1, 11; shapes J10 |
| V4 | A trace is in the terms of the checked file, takes only legal steps and ends in the violation | chaos 3; cluster |
| V5 | Messages, steps and floodability are as defined | cluster; shapes; commands |
| V6 | Every stage of reduction gives the same verdict | shapes S1 |
| V7 | The limits on states, time and memory bound a check, and one without a re-check is never saved | chaos 4, for the last part |
| V8 | Rewritings of one protocol share a key, and one key has one verdict | chaos 14; cluster W6 |
| V9, V10 | A bad or oversized file is refused with a message | chaos 18, for an unreadable offer |
| V11 | The build changes with every trusted file | withdrawals, whose new builds differ by a comment |
| V12, V13 | Lower bounds, `impossible` and `optimal` are exactly what the theorems give | chaos 14; cluster; commands |
| V14 | A resized or shortened text is proved by itself | chaos 4 |
| V15 to V18 | An export holds evidence that outside tools can check, and is marked if the protocol fails | None |
| S1 | Shards and faults change neither a verdict nor its count of states | chaos 8; cluster; shapes; checkpoints |
| S2 | The accounts cover all hashes and placements, and balance | chaos 1; cluster |
| S3, S4 | A sharded check outlasts lost batches, workers, directors and coordinators | chaos 1, 8; cluster J10 |
| S5 | It is inconclusive only for a full shard, eight deaths or an imbalance | chaos 8; cluster J10 |
| S6 | A shard keeps to its memory, and shards do not deadlock | None |
| S7 | A large check moves to shards by itself | None |
| S8 | Shards find every violation that one process finds | cluster J10; checkpoints |
| S9 | Engineers share the hosts equally | None |
| S10 | A checkpoint that is old, damaged or missing costs time and changes no account | checkpoints; chaos 8 |

## The ledger

| Id | Promise | Checked by |
|---|---|---|
| L1 | A write is acknowledged once three recovered replicas have synced it, and survives two bad disks and a power loss at all five | chaos 2; cluster |
| L2 | Saved records keep their bytes and positions, and all replicas hold the same | chaos 2; cluster |
| L3 | A command takes effect once, however often it is sent | chaos 6, 7; cluster; batches J2 |
| L4 | Reads are linearizable, whatever the clocks say | chaos 9; cluster; batches |
| L5 | Writes go on without two replicas, and a slow one holds up nothing | chaos 12; cluster |
| L6 | Within two bad disks all five recover, with no operator but for `attest`. A restart beside two lost machines needs that | chaos 12; cluster; commands |
| L7, L8, L14 | A corrupt disk is noticed, set aside and refilled, and a failed sync is never trusted | chaos 2, 12; cluster L2, L6 |
| L9 | Full disks make writes wait, and freeing room resumes them | chaos 12; cluster L6 |
| L10 | With three disks lost the ledger does not start | None |
| L11 | Unbalanced verdicts, and those of old leases or withdrawn builds, change nothing | chaos 1, 7, 10; cluster |
| L12 | Other commands pass batches of verdicts | None |
| L13 | A replaced process counts for nothing | None |
| L15 | A refill keeps the old state until the copy is whole, and goes on after an interruption | chaos 12 and cluster L2, for the result |
| L16 | A client that is cut off from the leader alone is served through a follower | chaos 12 |
| L17 | Another ledger's disk, or that of a started copy, never joins or outvotes the ledger | chaos 2, for another ledger's disk |

## Requests and batches

| Id | Promise | Checked by |
|---|---|---|
| J1 | An acknowledged request, check or audit can always be read, and ends | chaos 6; cluster; batches; commands; shapes; withdrawals |
| J2 | An id names one job. The same body again changes nothing, and another is a conflict | chaos 6; cluster; batches |
| J3 | An ended job changes only by a dispute, a withdrawal or a restore | chaos 6; cluster; batches; shapes; withdrawals |
| J4 | Every protocol shown is proven under each model, saved, within the limits and not floodable | chaos 4, 8, 14; cluster; commands |
| J5 | The front, the simplest protocol and the one over the budget are what they are called | chaos 14; cluster |
| J6 | No answer costs more than what the protocol store held, or could get by resizing | chaos 15; cluster; withdrawals |
| J7 | Every winner is run live, by default before the answer | chaos 5; cluster; shapes; withdrawals |
| J8, J9 | A search has its time, which stands still without workers or a quorum | chaos 8; cluster; withdrawals |
| J10 | Under faults a check gives the result of a calm run, and a request with no limit gets plans | chaos 8; cluster; batches; commands |
| J11, J12 | The work of a lost worker or coordinator moves to another | chaos 12; cluster. Neither tests the stated times |
| J13 | Trouble in the cluster leaves a job open, and is never its result | batches; commands; shapes |
| J14 | A search that keeps killing workers is held to one | None |
| J15 | A flood of requests slows only its sender | None |
| J16 | A backlog within the limits stops no coordinator, and leaves no slot taken | chaos 12; cluster; batches. None reaches the limits |
| J17 | The protocol store lists every problem with its true front and bound, and loses nothing | chaos 14, 15; cluster |
| J18 | Idle workers resize, improve and audit | None |
| J19 | Audits dispute no sound key | chaos 4; cluster; withdrawals |
| J20 | A dispute takes its key out of every answer, with an alarm, and nothing else is retracted | chaos 11, 16; cluster; withdrawals |
| J21 | A withdrawal does so for a build, and answers get their protocols back once those are proved again. It also voids the bounds and refusals that the build gave on networks | chaos 16, 17; batches; withdrawals |
| J22 | No service or command crashes, logs a programming error or raises an alarm without cause | chaos 11, 12; every recorder |
| J23 | `uniform` with Byzantine nodes alone is refused | chaos 17 |
| J24 | Every task is listed, and a cancel says what it did | withdrawals |
| J25 | Work ends during a partial cut that leaves a way to serve | chaos 12; cluster J10 |
| J26 | An acknowledged part of a batch is saved, and each question is answered once, under its own index | batches J1, "each question is answered once" |
| J27 | All readers of a batch get one order, from any cursor and either coordinator | batches "all readers get one order" |
| J28 | A bad question is refused alone, and a cancel ends all of them | batches J13, "a cancel ends every question" |
| T1 | The winner is the one that the request prefers | chaos 18; cluster; shapes |
| T2, T3 | Each offered file gets one lasting result, and the answer is no worse than a proven one | chaos 18; cluster; withdrawals |
| T4 | Bad or too many offered files are refused before anything is sent | None |
| T5 | A long search keeps its time, history and proofs through failovers | cluster; withdrawals |
| T6 | A signed protocol answers only a request that allows one, and is marked | chaos 14; batches "only a signed request gets one"; commands |

## Networks

| Id | Promise | Checked by |
|---|---|---|
| W1, W2 | A network file is read as documented, and a bad one is refused | batches and cluster W5, whose judge reads the files itself |
| W3 | A plan is verified only if no placement, with its cut links, has a violation | chaos 17; cluster; batches and commands B4 |
| W4 | A model that leaves no node correct is refused | cluster |
| W5 | A plan's five costs are exact, and it uses no missing link | chaos 17; cluster; batches; commands; shapes |
| W6 | A plan's key does not depend on names or link costs | chaos 17; cluster |
| W7 | `found` means one proven, saved plan within the limits for every origin | chaos 17; cluster; batches; commands |
| W8 | No answer is worse than a plan that was shown before | chaos 17; cluster; batches; commands; shapes |
| W9 | No plan beats a lower bound or an `impossible`, and one question always gets the same bounds | cluster; batches; commands. All compare with plans that were found, and none derives the theorems |
| W10 | A default answer waits for one live run, which pays each plan's price and covers every placement | chaos 17; batches; commands |
| W11 | An installed plan is kept unless another is 5% cheaper | chaos 17; cluster; shapes |
| W12 | `check` says which saved plans no longer fit | None |
| W13 | A plan's trace has exactly one placement | cluster |

## The learner

| Id | Promise | Checked by |
|---|---|---|
| N1, N4, N7 | The same verdicts give the same policy and library, whatever became of the learner or its files | chaos 7; cluster; withdrawals; learning |
| N2 | It forgets disputed and withdrawn verdicts | chaos 7; withdrawals |
| N3 | A file that was only checked answers no search | None |
| N5, N8 | An empty folder starts from what is shipped, and `--policy` changes that | None |
| N6 | A bad policy costs time and no right answer | learning, under `--guard` |
| N9, N10, N11 | The guard turns a bad policy off, and one request or worker supplies a bounded part of the training | None. No recorded run has been long enough for the guard to act |

## The API, access and operation

| Id | Promise | Checked by |
|---|---|---|
| A1 | `check` needs no cluster | None |
| A2, A3 | Commands exit with the documented codes | cluster; shapes; commands |
| A4 | Ctrl-C cancels a `search`, and not a `follow` | None |
| A5 | The facts in an answer are true | None |
| A6 | Lists keep to their filters and order, and a wait lasts until the end or its time | cluster |
| A7, A12 | Errors have the documented statuses, and a malformed call does nothing | cluster J22, for the statuses |
| A8 | The client repeats calls safely, and changes coordinator by itself | chaos 6; cluster; commands F2 |
| A9, A13 | The console loads nothing foreign, and keeps what was typed | None |
| A10 | Its pages are served under faults | shapes |
| A11 | The package installs on the supported Pythons | None |
| X1, X3 | A missing, altered or revoked token reads nothing, even without a quorum | chaos 13 |
| X2 | Only an operator withdraws a build or cancels another's job | chaos 13; cluster |
| X4, X5, X7 | A restore ends all tokens, and TLS certificates are checked | None |
| X6 | Each service may do only what its TLS certificate allows | chaos 13 |
| X8 to X10 | Connections, headers, bodies and frames are bounded | None |
| O1, O2, O5 | `up`, the local cluster and the systemd units start and stop as documented | None |
| O3, O4 | Services start in any order, and only the replicas' folders matter | chaos 12; cluster |
| O6, O7 | `ledger status` works without a quorum, and says why writes wait | chaos 12 |
| O8, O20 | Logs, metrics and health checks are as documented | cluster J22, for the logs |
| O9, O10, O11 | A backup holds all that was acknowledged before it, and a restored ledger serves no pass until it is proved again | chaos 2, 17 |
| O12 | `attest` restarts a ledger from three disks, and fences the rest | chaos 2, 12; cluster L6 |
| O13 | A replica on an empty folder is refilled | chaos 12; cluster L6 |
| O14 to O16 | Only a format makes a ledger, and an upgrade loses nothing | None |
| O18 | `ledger move` gives a replica a new address | None |
| O19 | Draining a worker loses no job | cluster J10 |

## Fleets and studies

| Id | Promise | Checked by |
|---|---|---|
| F1 | Every group of an inventory is read as written, and answered once | commands |
| F2 | `fleet` waits through the cluster's faults, gives each group proven plans that passed a live run, and exits with 0 only if all have them. Ctrl-C cancels its requests | commands |
| F3 to F6, F11 to F14 | Nothing in an inventory is passed over: it is understood, harmless or asked about | None |
| F7 | The report's table and files hold this run's answers | commands |
| P7 | A group's plans keep to its budget of messages | commands |
| Q1 | A study's variant is what its words say, and its rent, price and delay are those of its links and proven plans | commands |
| Q2 | A richer variant never costs more than a poorer one | commands, for added links |
| Q3 | A group that is not served gets advice, and only proven variants are suggested | commands. It does not test that the advice is the cheapest |
| Q4 | `study` waits through the cluster's faults, and exits with 0 only if every group is served. Ctrl-C cancels its requests | commands |
| Q5 | After `--accept`, `fleet` serves the group as the variant that was proven | commands |
| Q6 | A study over the API can be sent again after its coordinator restarts | None |
| F8, F10 | A rollout signs only plans that are proven for the group and fit it, and blocks only a group that has none | commands |
| G1 to G3 | A dry run signs nothing, an apply does what was proposed, and one that is killed can be run again | commands, for first epochs |
| F9, G4 to G9, P8 | Later epochs, renewals and roll-backs follow the documented rules, and are logged | None |
| H1 to H5 | `fleet status` can only read, and a Byzantine member cannot hide a fault from it | None |
| K1, K2 | A dossier holds no secret, and is refused once changed | None |
| K3, K4 | It has proofs and a live run for every group that was rolled out, and names the gaps | commands |

## Live runs

| Id | Promise | Checked by |
|---|---|---|
| LR1, LR2, LR4, LR5 | A live run finds a wrong protocol's violation, and repeats from its seed | None |
| LR3, LR9 | A run passes only after enough fault scenarios, which cover every placement, and only if its faults happened | chaos 5, 17; batches W10 |
| LR6 | A lost node or a full disk leaves a run unfinished, and never violated | chaos 5; cluster B5; batches J22 |
| LR7, LR8 | Its folders are bounded, and runs over several machines need credentials | None |

## Controllers, while faults stay within the model

| Id | Promise | Checked by |
|---|---|---|
| C1, C26 | What one correct member accepts or delivers, all deliver, a Byzantine member's broadcasts included | starts `sets`, `lies`; group 1, 2, 9 |
| C2 | Nothing is forged, and one id names one payload and one version | starts `identities`; group 3 |
| C3 | Byzantine members make no correct origin's broadcast `missed`, refused or late for long | starts `sets`, `verdicts`, `heal`; group 6 |
| C4 | An accepted broadcast survives any restarts, and a confirmed one the loss of its origin's folder | starts `sets`; group 1, 7 |
| C5 | One folder's versions rise, each lane keeps its order, a confirmed broadcast outranks earlier confirmed ones, and `late` is exact | starts `order`; group 5, 10 |
| C6 | Urgent broadcasts never wait for ordinary ones | starts `heal`, only while an empty folder holds ordinary ones back |
| C7 | An event is on disk before anyone hears of it | group 1, with `--images` |
| C8 | No broadcast is a `delivery` twice, but for a Byzantine member's after a lost folder | starts `readers`; group 4 |
| C9 | A reader with a position gets each event once | starts `readers`; group 4 |
| C10, C20 | After restarts, and on empty, old or restored folders, the group recovers by itself | starts `heal`; group 6 |
| C11 | Only a broadcast with a share of higher versions in its lane may be `missed`, and the range is reported | starts `sets`, with `--prunes` |
| C12 | Health warns outside the proof and after a `missed`, and is quiet in a calm group | group 8; starts `heal`. Neither works out `faults_left` |
| C13 | Only a proven, signed bundle runs | None |
| C14 | Leaving out `--first-start` is safe | starts, with even seeds |
| C15 | A node exits with 0 on SIGTERM, and with 3 once it is removed | starts "a wrong exit code" |
| C18 | Links are authenticated and encrypted | group 3, for forged signatures |
| C21 | A damaged folder is noticed and set aside | None |
| C22 | A broadcast past its expiry is `expired` and no other is, and its `time` is the origin's | starts `expiries` |
| C23 | The socket keeps writers apart | starts `identities` |
| C24 | Piped lines are answered in order | group 1, 3, for whole lines |
| C25 | A named reader gets every event at least once | starts `readers` |
| C27, C28 | The bounds on frames, and datagrams | None |
| C29 | Every broadcast gets one verdict, and a sound folder gives none up without a documented cause | starts `verdicts` |
| C30 | With as many dead as may fail the rest deliver, and they confirm after `attest` | starts, in its step `outage` |
| C16, C17 | One member passes a new certificate to all, deliveries go on, a new member gets the history and a removed one stops | starts `heal`, `sets`; group 2, 6 |
| E1 to E5, E7 | Only the named key signs the next certificate, unsafe changes are refused, and prefixes bind | None |
| E6 | Epochs close by themselves, and lose nothing unless the closing is forced | starts `heal`, `sets`; group 6 |
| P1, P3 to P5 | A group that runs plans keeps these promises on its network's links, with forwarding | group 1 to 10, and starts, with `--network` |
| P2, P6 | Unfit plans are refused, and the reported bytes are true | None |
| U1 to U8 | An upgraded folder keeps its events, and every step of the changelog works | None |

## What changed since the list for 0.6.0

- The controller's exceptions for forks, rounds and clocks are gone, and with them the admitted losses of confirmed broadcasts. A confirmation now waits for more members after a start.
- New are batches (J26 to J28), signatures (T6), cut links (W3), studies (Q1 to Q6), checkpoints of shards (S10), the ledger's identity (L17), and `unconfirmed` and `attest` (C29, C30).
- Two known issues weaken C4 and C5: an empty folder whose past only one peer knew, and a key that runs on two devices beside a second fault. The recorders do not aim at either.
- A search on a network ends when it is unlikely to gain, in place of after a fixed time. So W8 still forbids an answer that is worse than an earlier one, but no promise bounds the price of a first answer.
