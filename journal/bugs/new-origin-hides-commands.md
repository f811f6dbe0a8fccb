# A new command comes as `replayed` at members that were cut off when its origin started

Status: fixed

Rank 1. Found in an independent test of the rules for a start, by random restarts and partitions on real processes.

**How it showed.** Two of seven members are cut off. Meanwhile the origin starts, on a new disk or after it was down at their last restart, and confirms a command. After the cut, a named reader that had been reading all along got it as `replayed`, and never carried it out. An early alarm fared the same beside one cut-off member.

**Promise.** A broadcast that is sent after a program has begun to read is a `delivery`.

**Cause.** Peers passed on the ids of only those processes to which they had a connection, although their folders had the ids of the others. The simulator's judge demands no `delivery` from an origin that was not at the last rest.

**Fix.** A member also passes on the last id that it has met of each member out of its reach. That costs ten bytes for each such member in a standing, and in a command's batch if the origin's stream does not name it. A process that nobody in the origin's reach has ever met still depends on [testimony](../controller/new-or-replayed.md).

**Test.** The case `a_command_is_new_to_members_that_are_cut_off_from_all_when_its_origin_starts`, with the mutant "no absent process is passed on".
