# Reports of missed ranges stay in the folder for good

Status: fixed

Found by reading the code, and shown in the simulator.

**How it showed.** Each `missed` added a row that no pruning deleted.

**Cause.** The log's entries were deleted with their batches, and these have none.

**Fix.** They are listed, and deleted once a later batch is pruned, apart from the latest 64. Those that an earlier release has written stay.

**Test.** `reports_of_missed_ranges_are_pruned_with_the_history` in `testbed/streams/cases/slow_members.py`, with its mutant.
