# Why the source has 108,000 lines, and what 80,000 would cost

## The problem

The goal for 0.8.0 was 80,000 lines of Python and C, reached by having fewer concepts and never by writing more densely. At commit db37e9a8 there are 108,500. The goal was missed.
Of the 98,600 lines of Python, 15,400 are blank, 9,400 are docstrings or comments, and 8,100 are imports.

## Copies and dead code

| Search | Found | Real |
|---|---|---|
| Runs of six alike lines | 96 pairs, of which 77 are alike only in shape | None. They are lists of fields, imports and options, or the frozen rules in `upgrade/earlier`, which must not follow today's |
| Functions with the same syntax tree, but for names and strings | 6 pairs | One was merged: the refusal of a JSON field that is given twice. The others have two to five lines |
| Vulture, at 60% confidence | 56 names | One method that only tests call. The rest are used by templates, C, libraries or stored formats |
| Optional parameters that no caller passes | 1 | Removed |
| Unused templates, macros and style classes | None | |

I had guessed that these would give a thousand lines. They gave about ten.

## Merges that were planned and not made

| Plan | Would save | Why not |
|---|--:|---|
| Show an inventory as it was read, have it confirmed, and delete the guesses | Up to 1,000 | The confirmation [was added](live/inventory-confirming.md), but it replaces no guess. See below |
| One way to compute in a child process, for `system/pools.py` and `worker/offload.py` | At most 170 | They solve different problems. A worker forks for each job, which costs 4 ms of CPU time, shares its loaded state, and can be given a CPU limit. A replica or a coordinator has threads and cannot fork, so it keeps new interpreters, which cost 105 ms each to start and take only what can be pickled |
| Carry `live-host`'s calls on the cluster's transport, and delete `live/remote.py` | About 110 | `live-host` needs only a shared secret today. It would need a cluster's credentials, which breaks the documented command and gains its users nothing |
| Split `fleet` into more subcommands | 600 | Applying, reviewing and the rest were subcommands already. The remaining function was split into reading, proposing and carrying out, which reads better and is about 50 lines longer |

The two times are means of 100 forks and 20 starts that each return the checker's build, on a busy machine.

To see what the guesses do, the 1,959 inventories of the test corpus were read with some of them switched off. Most of those files were written to mislead, so the counts do not say how often real files would be misread.

| Switched off | Files with a wrong or missing group and no question about it |
|---|--:|
| Nothing | 0 |
| Questions about hidden, struck-out and coloured rows | 23 |
| Questions about groups' names, such as two that may be one | 21 |
| Every question that may be answered `ignore`, such as those about remarks and unknown columns | 613 |
| All three | 730 |

Someone who confirms a table of several hundred groups would have to notice each of those without being pointed to it.

## What the lines are for

| Package | Lines | For |
|---|--:|---|
| `search` | 18,600 | Networks 8,100 (annealers, constructions, shapes); single nodes 5,000; symmetry classes 2,900; learning 1,200; shortening texts 600. Of these, 7,300 are C |
| `controller` | 15,100 | The rules 6,400; links, driver and bundles 3,300; the `node` program 1,900; upgrades 1,400; certificates 1,300; storage 600 |
| `fleet` | 10,200 | Reading inventories 5,800; rollouts 2,300; answers and reports 900; status 800; dossiers 500 |
| `coordinator` | 6,800 | Sharing workers, tasks and failover 4,100; sizes 1,200; networks 800; serving engineers 700 |
| `cli` | 6,400 | 41 commands and their subcommands: options, help and output |
| `catalog` | 6,100 | Requests 1,400; the protocol store 900; records, commands, verdicts and jobs, 700 to 800 each |
| `ledger`, `replica` | 7,300 | Replication and recovery, storage, and the process that runs them |
| `live` | 3,900 | Starting nodes, injecting faults and auditing their logs |
| `worker` | 3,700 | The jobs, and the hosting of shards |
| `check`, `recheck`, `proof` | 6,600 | Two checkers that share nothing on purpose, and the exports |
| `shard` | 3,300 | Checks across processes, with recovery and checkpoints |
| `language`, `core` | 5,800 | The meaning of protocols and faults; parsing, keys, costs and bounds |
| `upgrade` | 2,600 | Ledgers of seven earlier formats |
| `net`, `cluster`, `system`, `launch`, `access` | 4,600 | Transport, credentials, messages, processes and durable files |
| `api`, `client`, `web`, `explain` | 4,800 | The HTTP API, its client, the console, and results in words |
| `study` | 1,700 | Variants of networks, and advice |
| `learner` | 800 | Training on saved verdicts |

## What would have to go

Reaching 80,000 takes about 28,500 lines. All of these together would just do it. The counts are of the modules that exist only for the feature, so its hooks elsewhere would add a little, and any simpler replacement would take some back.

| Feature | Lines | What users would lose |
|---|--:|---|
| Reading spreadsheets as people keep them | 5,800 | They would have to retype a register in one fixed form |
| The search over single nodes | 5,000 | The cheapest protocols for small groups, and one of the engines on networks |
| Sharded checks | 4,500 | Any check that does not fit one worker |
| Opening earlier releases' ledgers and folders | 3,900 | Their saved data |
| Learning: the learner, the policy and both libraries | 3,300 | Much of the speed of searches on networks |
| Rollouts | 2,300 | Changing more than one group at a time |
| Studies and the approver's page | 2,200 | What-if questions and advice |
| Dossiers and `fleet status` | 1,600 | The assessor's evidence, and the view of a running fleet |

None was removed, since each is documented. Without losing a feature, the large savings that remain are redesigns: the controller and the coordinator with the catalog are about 5,500 and 4,300 lines
over their own goals. Even both would leave about 98,500.

## What was regrouped

No line was saved here, but the layout now shows the design. The commands are in one folder for each section of `--help`. `net` no longer imports `catalog` or `search`: the services' messages are in `cluster`, and
the coordinator's own times are in `coordinator/timing.py`. Confirming a saved verdict, and refusing to deploy an unproven one, moved from the commands to `proof`, and so count toward the checker's build.
A rollout's trust in the ledger could not go there too, since it needs the client, which is above `proof`. It is in `fleet/rollout/trust.py`.
