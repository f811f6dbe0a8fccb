# Rot in the simulator

**Problem.** The simulator's copies could not be damaged, so it passed while [refills spread damage](../bugs/refill-spreads-damage.md).

`python -m testbed.ledger.sweep decay FIRST COUNT` now rots any row, or the manifest, of up to two states. It does so before an upgrade, amid a storm, while a state is on loan, in the draft, and just after a copy. A third of the seeds upgrade folders with seats, and a third folders without. Copies go through `ledger/copies.py`, as a replica's and a backup's do. The choice of a lender and the scrubs are only modelled. If just a copy's first rows are verified, each third fails within 200 seeds, and CI checks that. A seed takes 0.11 CPU seconds.

## What failed on the way

| Seeds | Fault | Change |
|---|---|---|
| 17, 2003582, 3001259, 3010085 | The ledger's | [A second first start](../bugs/upgrade-loses-its-first-leader.md) waited, or set a sound disk aside |
| 6002810 | The ledger's | [A late message cost a follower its seat](../bugs/late-append-unseats-a-follower.md) |
| 38, 3001259 | The simulator's | It trimmed logs to nothing, which no disk does. Logs now stay whole until a first start is over, and then keep their last command. The leader stops among the last three |
| 461, 560, 1000163 | The simulator's | It lost disks before any other had saved the seats, where a first start waits by design. Such seeds also no longer attest |
| 329 | The simulator's | An old disk from before the first start may be set aside |
| 107 | The simulator's | A scrub that came by chance missed the deadline. It now comes more often |
| 1000130 | The simulator's | It did not count an old image's own rot as a bad disk |

## The sweep

On commit 96ef0825, all 100,000 seeds from 7,000,000 on passed (`python -m testbed.ledger.sweep decay`). The ledger and its simulator are the same in 0.11.0.

## The long upgrade

Release 0.7.0 saved 20,000 requests, each on its own network of 16 sites. Five real replicas then upgraded those folders on one busy machine. The first answer came 7 s after their start, under one leader, and no converter passed 137 MiB. Nine tenths of the earlier 185 s went into parsing networks for a sentence that only a `cut` or a `via` changes. Requests that have one still take that time.
