# Judging the scheduler

## The problem

The scheduler had gained rules for bursts, shared searches and early live runs, and the client a second call to the other coordinator.
The fault check reached none of them: no engineer had more than two requests open, and no search lasted over a second. It also judged only
whether an answer was true, and not whether it was all that was owed.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How to send bursts | 32 engineers ask at once, 4 s after the last of them was answered | On a fixed beat. An outage would pile them up, and the rest after the load would measure that queue |
| What keeps a burst new | Half its requests are hopeless, brief and seeded, so each opens a search | Only tight ones. The ledger soon answers them all, and each new winner costs a live run |
| How to see a bug that the event loop swallows | A traceback of one of Python's own errors in a role's log breaks promise 12 | Any traceback. Full disks and ended leases leave harmless ones. Or a limit on waits, which a busy machine would break |

These are reasons and not measurements. I planted three bugs, and ran each with `--only kill`:

| Planted | With the bursts and the rules on answers | With logs and 4 s searches too |
|---|---|---|
| An answer holds only the cheapest point of the front | Broke 8 | |
| A search ends at half its time | **Held.** Another rule gives each search a worker-second, which hid it | Broke 8 |
| The rule for bursts raises a `KeyError` | **Held**, though it was raised 63 times. The next plan covered for it | Broke 12 |

The logs of the earlier runs held no such error.

## Where the test itself was wrong

| Mistake | How I knew | Now |
|---|---|---|
| The first burst came at once | Two planted bugs no longer showed as lost verdicts. A fault waits for 40 new entries, and the burst supplied them before any verdict was acknowledged | The writers get 4 s first |
| I stopped starting audits after 30 s, because one of 25,000 verdicts made a run 70 s longer | A review: a run could then test audits on almost nothing | The old rule is back |
| A sound history of 0.1.0 was called broken | Its learner's weights were compared with those of today's learner | An earlier release's learner is judged by its counts |
| Two runs on separate machines left promise 1 untested | No client saw a shard fenced. A check whose director dies starts afresh, and a shard paused for 6 s just goes on | A shard is killed while its check runs |

## A skipped fsync that went unseen

On two cores the planted test for a skipped fsync failed once: the run was broken, but by a changed answer and not by a lost verdict. The power
had failed 0.19 s after the last verdict was acknowledged, and one replica had checkpointed its table in between. The fault had waited only for the
log to grow, which requests and leases also do. Writers also repeat their recent verdicts, which can put a lost one back before the final reading.

| `--only power-loss` with the bug planted, on two cores | Showed a lost verdict |
|---|---|
| One loss, once the log has grown | 9 of 10 runs. In the tenth **every promise held** |
| Three losses, each as new verdicts are acknowledged, and a verdict that is taken for new again counts as lost | 24 of 24 |

So few runs do not prove the difference, and a checkpoint can still cover any one loss. The new rule finds nothing in 20 histories of the sound product.
