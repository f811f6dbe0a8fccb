# Small disks outrun a connected slow member

Status: fixed

Rank 1. Found by the testing of controllers' streams on slow links and small disks, on ad3b774f.

**How it showed.** With disks of 70 MiB and no fault, a slow member missed 290 of 400 broadcasts.

**Cause.** The origin let a peer lag by a part of `--history`, and not of what its disk kept.

**Fix.** It uses the room that the history really has.

**Test.** `a_slow_member_is_waited_for_where_the_disk_limits_the_history` in `testbed/streams/cases/slow_members.py`, with its mutant.
