# A sharded check keeps every worker that it once borrowed

Status: open

Rank 2: one engineer's check, which may last for hours, holds up every other sharded check. Found by the testing of the core, from a lead.

**Promise.** Each engineer has one share. While searches are open, sharded checks get at most half of the workers.

**How it shows.** `scripts/core/shards_keep_workers.py`, with four workers. One engineer starts a long check on four shards. Another's check
of Bracha at n=7 on two shards shows as `running` and has not ended after 30 s. Ten seconds into a search, the long check still has all
four workers. In the control the long check asks for two shards, and the short one ends.

**Cause.** `Scheduler.lend` (coordinator/scheduler.py) renews all of `own`. Its limit of a half applies only to hosts that are not lent
yet, and a second borrower gets only what is left. `Prover._borrow` (worker/proving.py) then waits for ever, and occupies its worker.
A check that moves to shards by itself asks for all the workers, so this needs no option.
