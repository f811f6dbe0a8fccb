# After a forced closing, a liar's false predecessors fill memory

Status: fixed

Rank 2. Found by an independent test of the rules for liars, slow links and small disks, on real processes.

**How it showed.** A correct member grew by 800 bytes for each batch of the liar, or 6 MiB a minute.

**Cause.** A lane keeps eight predecessors that it waits for, but the deadlines of those that it dropped were kept.

**Fix.** They are dropped together.

**Test.** `false_predecessors_cost_bounded_memory` in `testbed/streams/cases/salvaging.py`, with its mutant.
