# What one group costs the parts that there is only one of

## The problem

For 400 groups in 6 s, or 4,000 in 60 s, no serial part may take over 15 ms a group, and several of them lie on one path. In 0.7.0 the ledger's leader took 25 to 38 ms,
vetting 45 ms on six processes, preparing a request 60 to 80 ms on each coordinator, and the `fleet` command 13 to 16 ms after its last answer. The command kept 512 requests
open and polled each. On 504 real workers, a fleet of 4,000 never finished.

All figures below are CPU time on a shared machine with a load of 50 to 100 on 32 cores, where one run differs from the next by up to a quarter.
`benchmarks/scheduler/serial_costs.py` plays every role in one process, on a real table, with the fleet of `benchmarks.network_fleet`. A group has 12 origins and 3 new plans on average.

## Where it stands

| ms a group | First measured, with batches and one write a group | Now | What is left |
|---|--:|--:|---|
| Every replica applies a group | 5.7 | 3.2 | 1.3 for its plans, 1.2 to close it, 0.5 to fix its answer and 0.3 to save it. No function has over a tenth |
| The leader's queries | 1.2 | 0.6 to 1.0 | The changes that the coordinator reads |
| The leader in all, under `replayed_fleet` | | about 12 | A quarter is applying. The rest is messages: a group took 2.4 tasks, each with a read, and 2 writes of plans |
| A follower's reads, shared by four | 2.7 | 2.3 | The task's read and the answer |
| Vetting, on up to 30 processes of five machines | 59 | 26 to 35 | Nearly half is the key |
| Preparing, on a worker | 114 | 86 to 94, and nothing for a question that a batch has asked before | Theorems 55%, canonical orders 35% |
| The coordinator passes on an answer | | 0.5 | 70 KB of JSON |
| `fleet` reads the inventory | 1.5 at 400 groups, and more once the networks outgrew their cache | 1.5 | One TOML file, its placements and 12 rows |
| `fleet` after the last answer | 20 | 0.7 to 1.1 | The tables and 70 KB of JSON |

The floor for a replica is decoding 55 KB and writing about 90 rows, which is under 1 ms. Applying is three times that, in Python's own overhead, and is no longer what limits the leader.

With answers replayed at a fixed rate, the whole command spends 1.0 to 1.3 s before it submits 400 groups, of which 0.5 s is imports, and 0.45 s after the last answer.
For 4,000 groups it spends 6.7 s and 2.7 s, and holds about 0.4 GB.

## Batches

| Choice | Options | Why |
|---|---|---|
| Who prepares | The coordinators; the client; the task that searches; a stored job of four questions | The coordinators are serial, and a hedged call made both do it. A client is not trusted with a bound. A task needs its problems' ids beforehand, or 80 groups of one design would each search it. A job adds no state to a request. A single request is still prepared by a coordinator, since it must be refused at once, even without workers |
| Size | One body; parts that reserve room for all; parts that are appended | 4,000 networks are several MB, and one command of that size would stall every replica. A reservation leaks if its client dies. So a part is 64 questions, and the first says how many follow, which gives the quick refusal |
| A bad question | Refuse the part; refuse the question | Earlier parts are saved already, and only a worker finds most faults |
| Answers | A held HTTP stream; a cursor | A cursor needs no state in a coordinator, so either can serve it. The leader only says that there is news, and a follower makes the page |
| Disputes | Read every request again at the end; a flag; a cursor that names the ledger's lineage | After a dispute or restore the cursor is void and the answers come again. A client that takes the last answer for each index is then right without knowing why |
| Cancelling | Refuse an unknown id; save it as cancelled | Ctrl-C can overtake the first part |

The limits on open requests rose fivefold. Entries of earlier formats must be refused as they were, so `upgrade/earlier` has the old limits. The first version shared the function, and would have accepted them.

## Vetting

| Change | By itself |
|---|---|
| One parse for three tests, and the claimed digest tested in the claimed order in place of a search for the canonical one | 59 to 37 ms. A wrong order gives a digest that no request has, so nothing more is trusted. The two were measured together, and had 17% and 20% of the profile |
| Twins sent as packed keys, and passed on only if there is a dispute | With the re-check's evidence built only for a dispute: 63 to 49 KB in the log, and 2.5 to 1.7 ms to apply |
| Followers vet what the leader has no process for | Five times the processes. Any replica may lead, so none is newly trusted |

**Overload was a collapse, not a queue.** Time in the queue counted against a command's 10 s. The leader then killed its pool and vetted the backlog on its own threads, stopped answering,
and lost the lead. Clients sent everything again to the next leader. Now a command is timed from when a process begins it, only that process is replaced, a copy waits for the original,
and a command whose caller or leader is gone is dropped.

## The report

A group's files, link table and part of the page take 14 ms, and its two synced files 5 ms more. Doing that as answers arrive would still be serial, and 4,000 groups would take over a minute.
Up to 12 processes do it now. The plans are printed by msgspec, at a seventh of the cost of `json`.

`fleet --dry-run` applied the theorems to every origin of every group in one process, and took 75 s for 400 groups. Once for each kind of origin, on four cores, it takes 9 s.

## Pricing grows with the fleet

A task prices up to 128 plans of other tariffs for each origin. A one-off is sent 50 plans late in a fleet of 400, and 290 late in one of 4,000, of which 82 differ. Each was parsed and its placements listed for
every order, at 4.2 ms a plan. A price needs only the messages between ranks, which depend on no fault. With those kept for each text, a plan takes 1.6 ms, and the same plans are chosen.

## Not done

| Idea | Measured | Why not |
|---|---|---|
| Pruning the search for the cheapest writers, and a table of prices, in the lower bounds | 18% of the theorems' time, with equal bounds on 120 networks and models | A slip there is a false `impossible`, and the work is no longer serial. Remembering the members of a set gave 11%, and was kept |
| Deriving alike origins' canonical orders from one | Up to 30% of preparing | Ties would break differently, and installed plans are recognized by their order |
| Twins as keys of 8 bytes | 7 KB a plan on disk | Disputes would have to look up prefixes, and it is no serial cost |
| No thread for commands that need no vetting | 5% of the leader | Fewer tasks and writes a group would gain more |

## Lines

The catalog grew from 5,420 lines to about 5,950, of which batches are 300 and a task's read and write 100. `Requests` no longer asks whether a question has a network, but that moved the
differences into the two kinds of answer and removed none. The goal of 8,600 lines with the coordinator was missed, for the reasons in [one pipeline](one-pipeline.md).
