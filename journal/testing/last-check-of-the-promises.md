# The last check of the promises before 0.6.0

A model that had written none of the product compared [the promises](../../docs/promises.md) with what the [separate recorder](cluster-promises.md) judges.
That recorder keeps its clients' HTTP calls to a real cluster under load and faults, and its judge imports nothing of the product. The load has threshold and network
requests, checks, audits and cancels, and the learner is compared with a fresh one. Everything ran on one shared machine of 32 cores, and each seed was drawn afresh.

## What the recorder had left out

Its faults struck whole roles at random times, so nothing showed that one had met a sharded check. A [run on twelve machines](twelve-machines-again.md) had the same gap.
A new stage aims its faults, and fails if one misses.

| Fault | What must hold, beside the judge's other tests |
|---|---|
| Once a check has a frontier on two or more shards, all workers are paused. If it is still open, a host is killed or left paused, or the director or all workers are killed | A pass has the states and checksum of a calm run, and a wrong protocol fails |
| A sharded check is cancelled while its hosts are paused, and both coordinators are then killed | No shard outlives its task by 15 s |
| The processes of pools are killed or paused, and their owner runs on | Network requests end, and the owner has no file in `/dev/shm` |
| The template and nodes of live runs are killed or paused | Answers still come, each winner is confirmed, and no run is called violated |
| All five replicas are moved, once with no load and once under load | Every other role learns all five addresses without a restart |

## The runs

| Commit | Stage and seed | Calls | Faults | Result |
|---|---|---|---|---|
| 788f5e03 | Faults, 11487092 | 25,058 | 35 | All 119 tests held |
| 788f5e03 | Moves, 7767301 | 13,362 | 14 | All 118 held |
| 788f5e03 | Learning, 4785978 | 19 | 16 | All 12 held, so the weights from 1,440 verdicts equal those of a calm run |
| 788f5e03 | Resizing, 12261268 | 4,698 | 15 | All 97 held |
| 788f5e03 | A ledger and a backup of 0.5.0 | | | Both opened whole, and their open work ended |
| bdd3a237 | Aimed faults, 484015 | 17,116 | 14 | One of 116 tests failed |

The test that failed demands that no programming error is logged. When a node of a live run was killed, its worker logged an error with a traceback, twice in all.
Every winner was still confirmed. The judge was not changed.

Six sharded passes were struck at 1.4 to 1.9 million of their 4.0 million states, and each ended with the calm run's checksum. The wrong protocol failed
0.1 s after its fault, so its violation may have been found before. The pools' faults hit 26 processes of coordinators and none of replicas, since this load does not start a replica's pool.

In a fresh clone of bdd3a237, the README's first command installed the product and answered with 40 messages, in 83 s in all.

## The final run

The check was repeated on e44f100d. The cluster's six stages held, with 57,953 calls and 94 faults. The controllers' checks did not.

| Recorder | Result |
|---|---|
| Seeded runs on real nodes, with 1.34 million broadcasts | 64 of 65 held. In the other, a member restarted on an old folder after a closing. A new broadcast was accepted and confirmed, but both peers reported 160 `missed` and never delivered it |
| A second recorder, which also sets clocks wrong | 11 of 13 held. In two, later broadcasts got lower versions than a confirmed one after a lost folder |

Neither cause has been found. The simulator passed 100,000 fresh seeds on the same rules, so it misses both.

The order of versions after a lost folder had by then been mended three times: at the start, when a lost branch arrives later, and for a broadcast that was overtaken. Each mend takes the highest time from whatever bodies are on disk.
Putting that time in the signed header, so that any greeting shows it, was proposed and not built. For the overtaken broadcast, keeping its own time broke the order along its chain, and refusing it broke the rule that only a prefix causes a refusal, so it begins a fork.
