# Whose fault a failed job is

## The problem

In four fault runs, 8 of 138 live runs ended `inconclusive` while other workers were free. A worker with a full disk failed the run within
milliseconds, was then the idlest, and so got the second and third tries too. Checks had the same flaw, with both tries on one worker. An
audit or a proof to redo was worse: its worker tried it again every second for ever, and nobody else was offered it.

## Options

| Option | Verdict |
|---|---|
| More tries | A broken worker uses up any number |
| Store the workers that failed in the job | Survives a change of coordinator, but changes a stored record, and still counts a full disk as a try. A machine with 32 workers has one disk |
| Give a failing worker no jobs | A job that crashes every checker would bar every worker in turn |
| **The worker says whose fault it may be, and the coordinator remembers who has had the job** | Chosen |

An `OSError`, a failed fork or a nearly full disk is the worker's own trouble. It hands the job back, and nothing is saved. A crash may be
the job's fault, so it counts. Either way the next try goes to a worker that has not had the job, on another machine if possible. A new
coordinator forgets all this, which costs one more uncounted try.

Somebody may be waiting, so a live run or a check that no worker can do still ends, after 30 s. That is longer than the fault runs' outages.

## A wrong guess

I judged the disk only after a run had failed. The test on real processes then failed once: the disk had room again by the time the nodes had
died of it, so the try counted. The worker now also writes to the run's folder before it starts any node. A disk that fills and empties within
one run can still cost one try of three.
