# A study is a job

**The problem.** A study ran on its coordinator's loop, and lived in its memory. So a restart erased it, 33 uploads pushed it out, and a cancel left nothing. One study of 24 kB stopped the loop for 9 to 13 s, another of 329 kB took 1.9 GiB, and one killed process failed all of them.

## Where it is kept

The ledger has the question as JSON, and each group's rows as JSON in a zstd frame. Both are the forms that the API documents, so no inner state of a study is a stored format. The catalog never looks into them.

## How another coordinator goes on

| Option | Outcome |
|---|---|
| Save the study's state | Not built. That state is a tree of suspended coroutines, and would have become a stored format. |
| Begin again with a new batch | Not built. Each fault would repeat every search for its whole time, so a long study might never end. |
| Compute it anew over the same batch | Chosen. The ledger already has a digest of each question in a batch. A new run takes the earlier answer, or the open request, of any question that it asks again. It asks anew only where a plan was retracted. |

Each run has a number, which only the active coordinator can raise. Questions, rows and the end all name their run. That matters when a coordinator is paused: its study's process lives on beside the next one.

A running study saves the groups that changed twice a second, and then the progress. A cancel is one command, and needs no help from the process. A new run knows less at first, so the ledger keeps whichever copy of a group has more finished rows.

Rows now outlive the proofs that they cite. So if anything has been doubted since a study was sent, reading it compares each plan with its request.

## Where it runs

| Option | Outcome |
|---|---|
| On the loop, yielding more often | Not built. It mends the one slow step that is known, and bounds no memory. |
| On workers | Not built. A study mostly waits, for up to hours, and would hold a worker that its own requests need. |
| In a process of its own, beside the active coordinator | Chosen. It has up to four more for its steps, which end while it only waits. |

Limits on a workbook's cells, characters and styles would each close one hole, and five were known. `RLIMIT_DATA` and the profiling timer close them all, also in native code, and neither depends on the load. `RLIMIT_AS` would count address space that is only reserved. The signal that ended a process tells a breach from a kill. A kill is tried again without limit, since counting kills would let a fault decide a result.

## Numbers

| Case | Before | After |
|---|---|---|
| Another engineer's longest wait, beside 4,040 variants | 9 to 13 s | 0.1 s |
| A workbook with one long remark filled down 30,000 rows | 1.9 GiB | Refused, after 883 MiB in all the coordinator's processes |

**The costs.** A study starts two interpreters before it reads anything, and has four processes to compute in, where an engineer had seven. The ledger grows by each upload and its rows, and nothing deletes them. There is no limit over all engineers, so that none waits for another's study. Each may thus take 20 processes on the active coordinator's machine.
