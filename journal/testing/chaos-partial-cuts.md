# Faults that are held, and the gaps of the judge

## The problem

`chaos` passed release 0.4.0, which had over 150 bugs. Its faults healed after a few seconds and cut a process off from everything or from its own kind.
Most hangs need a cut between two roles only, and end as soon as it heals.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| When the partial cuts come | After the other faults, alone | Beside them. A kill of the stranded worker or of the deposed coordinator cures the hang |
| Which work a cut waits for | All that the load has open in its first seconds, read from the history | A few small jobs of its own. In 0.4.0 it was an audit and a sharded check that hung |
| How long it waits | `--patience` from the last of those jobs that ended | From the cut. On two busy cores a sound request took 125 s of the 180 s, gaining CPU time all along |
| How a false `none-found` is known | A default search may not end so within the cost of Bracha's protocol | By what the ledger held alone, which says nothing of a cell's first request |

## What each catches

The first six rows are this `chaos` on the code of 0.4.0, with `--patience` 75 s (20 s for the controllers). Each is one run unless it says more.

| Fault or check | Bug | Seen as |
|---|---|---|
| `coordinator-without-ledger` | [deposed-coordinator](../bugs/deposed-coordinator.md) | Two requests and a job of the examiner never ended |
| `workers-without-ledger` | [stranded-job](../bugs/stranded-job.md) | An audit stood at 192 of 658, and a check never began to explore |
| `workers-without-coordinator` | The standby never took over | 13 jobs never ended |
| `slow-voters` | [slow-voter](../bugs/slow-voter.md) | No leader was elected |
| `cut-clients` | [leader-without-clients](../bugs/leader-without-clients.md) | No check was saved |
| The growth of a group, `crash:2` | [new-member-seals-early](../bugs/new-member-seals-early.md) | Lines stopped in mid-change, on 2 seeds of 2. Under `byzantine:1` one new member cannot set it off |
| A false `none-found` | Planted: finds of over 60 messages are dropped | Promise 8 |
| A false alarm | Planted: a quarter of the live runs say `violated` | Promise 11 |
| The withdrawal of the workers' build | Planted: fronts ignore withdrawals | Promise 16 |

These three plants are not among the tests, since each costs a whole run. Altered histories check the same lines of the judge.

The present code held under the three cuts on seeds 0, 51, 52, 53 and 61. `chaos controllers` held with the growth as it now is on seeds 9111 to 9116, 9121 and 9122,
with 2 to 10 members under `byzantine:1`, `byzantine:2`, `crash:1`, `crash:2` and `crash:3,uniform`.

## The planted bugs

**They were caught partly by chance.** A cut or a power loss had to meet some writer's verdict. Now the striker has a writer of its own. It sends a verdict into the
cut at once, or cuts the power as its verdict is acknowledged, and never repeats it. A power loss counts as a hit only if no replica began a table in between, and is repeated until one is.

**One waited 180 s.** With voting before recovery the replicas' logs part, and the cluster then loses its quorum or keeps a cancelled search. The recorder is right to wait.
The test now judges the history every 10 s, and stops the run once the symptom is there. That case takes about 15 s.

## Two cuts at once

`chaos` makes one at a time. On real processes we also tried all 34 pairs of nine cuts that leave a way to serve: between either coordinator, either of two sets of workers and the ledger, and between the
coordinators. Under each, a check, a sharded check and a request ended, within 15 s. The last 14 requests could be answered from the ledger. All work also ended under each of 30 random sets of three such cuts.

## What is still not judged

- The judge runs the product's checker and re-checker. Only Bracha's protocol, a broken copy of it and the table of theorems are known apart from them.
  The differential tests compare the checkers.
- Costs are compared with what Lemma 5 makes of smaller groups' protocols. No lemma says what a larger group's protocol costs when it is shrunk.
- No second build exists in a run, so nothing is proved again after the withdrawal.
