# A slow reader fills a small disk

Status: fixed

Rank 2. Found by the testing of controllers' streams on slow links and small disks, on ad3b774f.

**How it showed.** A program that read at a quarter of the group's rate took the free space from 36 MiB to 0, and the member could not start again.

**Cause.** A reader could hold up deletion until the history was half again too large, even where the disk set the limit.

**Fix.** That slack never exceeds what the disk can take.

**Test.** `a_slow_reader_does_not_fill_a_small_disk` in `testbed/streams/cases/slow_members.py`, with its mutant.
