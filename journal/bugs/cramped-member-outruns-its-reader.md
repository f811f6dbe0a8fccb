# A member on a small disk deletes what it has just fetched, before a quick program has read it

Status: fixed

Rank 1. Found by an independent test of the rules for liars, slow links and small disks, on real processes.

**How it showed.** After three short pauses of its member, a program lacked 43 to 79 of 324 confirmed broadcasts, which both peers kept.

**Cause.** An overfull history ignored its readers. What a lagging member fetches is old already, so it was deleted in the tick after it reached the disk.

**Fix.** A reader that is at most 3 to 6 seconds behind holds up the deletion, for up to 8 MiB of the reserve. From half of that on, the member fetches no more old slots.

**Test.** `a_full_disk_keeps_what_it_has_fetched_for_a_prompt_reader` in `testbed/streams/cases/slow_members.py`, with its mutant.
