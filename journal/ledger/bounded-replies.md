# Nothing that the ledger does grows with what it holds

## The problem

A coordinator that took the lead asked for all open work in one reply. With 140 queued checks of 250 kB, or about 7,000 requests, that passed the limit on a frame,
and both coordinators crashed at every start. Looking for the whole kind found six more places whose work or reply had no bound but the ledger's size.

| Where | Now |
|---|---|
| All open work, and all changes since a version | Pages of 1 MiB or 256 items, behind one cursor. A check's text stays in the ledger until a worker fetches it |
| Every open request's effort, written every 5 s | Effort is kept for each cell, 128 cells a command. A request's is the difference between its start and its end |
| Each open request's progress, copied to the standby twice a second | Workers by cell, and at most 1,000 requests that are closing |
| A withdrawal, and its dry run, which anyone may ask for, read every text and check | Pages. The withdrawal itself sets a flag, and the coordinator's pulses drive the scan that queues new proofs |
| A dispute loaded every request that had been given the key | The first 1,000, which is all that its alarm ever listed |
| A key's re-checks held every text that was ever checked under it, and were rewritten for each | Past 256 KiB, only a result that says something new is kept |
| A fault model's name could be padded with a megabyte of spaces | 64 characters |

## Options for the listing

| Option | |
|---|---|
| A larger frame | 10,000 checks of 256 KiB are 2.5 GB |
| Names first, then a query for each | Two round trips for every change, on every request's path |
| **One cursor for the listing and the log** | The listing notes the version at which it began, and the log is read from there. Each item is sent as it is now, so seeing it twice is harmless, and no snapshot is needed |

## The scheduler at the limits

With 10,000 open requests in as many cells and 500 workers, a plan first took 120 to 480 ms on a busy machine, which is near the half second after which the standby
takes over. Dividing the workers scanned each engineer's cells for every worker, and a page of 1,000 new cells worked out 13 bounds for each. With heaps, bounds
worked out on first use and at most 128 idle cells reviewed a plan, it is 95 to 133 ms. A burst of 50 cells takes 6 ms.

A real cluster with 9,850 requests of the largest size in 5,445 cells and 140 checks of 260 kB kept its lead after the active coordinator was killed. But a newcomer's
easy request took 10 s, since its cell was reviewed after all of theirs. The newest now goes first.

## A restore

A backup cannot know what was disputed or withdrawn after it. Deleting its proofs would have been unbounded work in one command, and would have lost the record. Instead each proof,
re-check and live run carries the time of the last restore, and counts only while that is current. It is the same test as for a withdrawn build, and the same scan queues the new proofs.

## What carried only the optional checks

With those gone, a worker saves about one verdict in 30 s. So the exchange of checked keys, the leader's advance look-up of keys, the feed of unopened rows, the second trace reader and
the pattern that stood in for the parser were deleted. The ledger still saves 30,000 to 45,000 verdicts a second in its benchmark. Rows stay compressed in parcels, since that is the stored
format and a fifth of the size.

A worker used to stop searching when 2,048 verdicts waited for the ledger. It now drops what exceeds its share of 50 kB a second, so that neither a full disk nor a change in the search
can stall it or fill a disk.
