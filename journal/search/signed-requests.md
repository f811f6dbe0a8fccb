# Requests that may rely on the origin's signature

## The problem

A [signed protocol](../proof/signed-protocols.md) is cheaper, but wrong wherever signatures are not checked. So it must reach only a request that asked for it, while every unsigned protocol should serve both kinds.

## Where the flag lives

| Option | Verdict |
|---|---|
| In the fault model, as a weaker adversary | The same text would then have two verdicts under `byzantine:1`, and a file could be run under the wrong one. |
| In the text, and in the problem as permission to use such texts | Chosen. A verdict belongs to a text and a model as before. A signed problem has its own family, search and bounds. |

A problem without liars is never signed, so it shares its search and its answers with the unsigned one.

## Letting unsigned protocols serve signed requests

| Option | Verdict |
|---|---|
| File each unsigned protocol under both families when it is saved | Ledgers of earlier releases would lack the second entry, and need a migration. |
| Read a signed size's front together with its unsigned twin's | Chosen for sizes. |
| Price the twin's plans into the signed problem's fronts | Chosen for networks, where plans already come back this way under a new tariff. |

A text is filed by its own `signed` line, and not by the request that found it. One trap was that a protocol for several models is also filed under each subset of them. A subset without liars is an unsigned problem, so a signed text stays out of it.

The learner's library ignores signed protocols. Keeping them would need a second library, and the searches reach the figures below without one.

A wrong guess: we thought that a new field with a default left stored bytes alone. But a struct's sixteenth field changes its header in MessagePack, and with it the name under which a repeated question is found. The test that replays old ledgers caught that.

## The searches

| Option | Verdict |
|---|---|
| Keep the kernels, and ask for "the origin and B-1 more lie, or f nodes crash" | It needs no new C, but is wrong when there are crashes too: a liar can still tell one node that a crashed origin's value is final. |
| In each kernel, give liars the second value only where the origin lies | Chosen. It took 12 lines of C, and sharing three small functions between the kernels removed 13. |

The counts that edits favour, and the fewest senders that a node must hear, are one lower. No constant was tuned again, and the policy was not trained again.

Mean prices from `python -m benchmarks.signed_plans OLD/.venv/bin/python --workers 3`, as the median of three runs on a busy machine. Every plan was proved again.

| Network | Release 0.7.0 | Signed | Change | Best known unsigned |
|---|---|---|---|---|
| `pair-8` | 78 | 54 | -31% | 78 |
| `triangle-9` | 295 | 212 | -28% | 284 |
| `vendors-12` | 87 | 60 | -31% | 87 |
| `mesh-12` | 657 | 477 | -27% | 666 |
| `mesh-12-outage` | 528 | 335 | -37% | 522 |
| `ring-15` | 608 | 373 | -39% | 501 |
| `dual-hub-16` | 818 | 607 | -26% | 798 |
| `hard-ring-16` | 481 | 302 | -37% | 439 |

Three workers leave 0.7.0 well short of the best known plans on `ring-15`. Against those, the gain there is 26%, and it is at least 24% on each network.

Messages from `search --time 8 --workers 3`, in two runs each:

| Request | Unsigned | Signed | Signed lower bound |
|---|---|---|---|
| n=16, `byzantine:1` | 45, 45 | 32, 32 | 32 |
| n=9, `byzantine:1,crash:1` | 37, 36 | 30, 30 | 27 |
| n=7, `byzantine:2` | 39, 39 | 38, 38 | 27 |
| n=10, `byzantine:2` | 49, 50 | 46, 44 | 39 |
| n=16, `byzantine:2` | 79, 79 | 69, 69 | 63 |
| n=13, `byzantine:2` or `crash:3` | 89, 89 | 83, 79 | 64 |
| n=16, `byzantine:4` | 213, 218 | 215, 211 | 125 |

The gain is about one message for each node that only listens, so a tight group with many liars gains nothing. At n=7 with two liars, a protocol of 37 messages exists, and these runs did not find it.

## Fleets

A fleet reads the choice with its inventory, so that a saved proposal and a dossier carry it. A signed protocol in service counts as beyond a group's limits once the fleet is `--unsigned`. The existing rules then replace it, refuse a roll-back to it, and mark the dossier's gap.
An unsigned protocol in service stays valid, and moves only as it would to any cheaper one.
