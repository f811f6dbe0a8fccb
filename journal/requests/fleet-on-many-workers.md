# A fleet on 500 workers

## The problem

The 400-group fleet is about 7,000 CPU-seconds of work, which 500 workers could do in 14 s. The question was what else would hold it up. On 32 workers, the CPU time of the central processes
already gave it away: 191 s to prepare requests, 144 s in the ledger's leader, 111 s in the coordinator and 26 s in the command.

`python -m benchmarks.scheduler.replayed_fleet` runs the real command, coordinators and ledger against 500 workers that sleep in place of computing, and hand in recorded plans with their proofs.
Those come from searches of 0.2 s, and take 0.1 s to prove on average, where the fleet's real proofs took 0.4 s and up to 22 s. The stand-ins also report fewer finds, and save no failures. So its figure is a floor.

## What held it up

| Cause | Change | Gain by itself |
|---|---|---|
| The command saved one request at a time, and a coordinator computes before it saves one | 24 at a time, the largest first, on up to 7 processes | All are saved after 7 s. Before, the queue ran dry even on 32 workers, and idle workers began to audit |
| The theorems were applied to every origin | Once for each shape of origin | 9.5 to 4.0 CPU-seconds for 40 requests |
| The command read every open request again and again, each a costly read on the leader | It reads on until it has met 16 open ones, and then waits | Not measured alone. 528 reads are left for 400 requests |
| The leader vetted plans on threads, at 10 ms each. With hundreds at once its loop starved, and the lead changed at least twice | Once about five wait, plans go to the vetting processes | With the next two rows, the last answer came after 33 s in place of 99 s, on a loaded machine |
| Each search had two proofs or more | [Only the last](effort-on-networks.md#fewer-proofs) | Little here, since most recordings hold one plan |
| 500 workers polled 2,000 times a second | 1,000 times | Not measured alone |
| The report parsed every origin's plan | Once for each distinct text | About 12 s to 6.5 s after the last answer, on a loaded and on an idle machine |

I had expected the scheduler to be the limit. It was the one part that needed no change.

On 32 idle cores, in one run, the last answer then came after 22.1 s, and the command ended after 28.6 s. The coordinator used 19 CPU-seconds and the leader 15, so neither has room for twice the workers.
A late reply makes the client ask both coordinators, so both prepare every request, at 37 CPU-seconds each.

## Rules that go by the clock

A request is searched until 5.25 s after its arrival, which a fleet has used up in the queue anyway. The flush of 0.4 s, the last proof and the live run follow the last search at any size.

A new search gains workers only as their effort is reported. Polls used to be held by the size of the cluster, so it grew more slowly on 500 workers than on 32. They are now held by the number of workers that search.
