# Urgent files make an origin give up on a slow member's ordinary lane

Status: fixed

Rank 1. Found by an independent test of the rules for liars, slow links and small disks, on real processes.

**How it showed.** Under `crash:1`, a connected member with 60 kB/s missed 1,700 of 1,941 confirmed broadcasts.

**Cause.** Urgent bodies go first, so the member's ordinary count stood still. The origin judged each lane alone, and stopped waiting after 10 seconds.

**Fix.** While a peer makes progress with a real backlog of urgent bodies, the ordinary lane waits for it too. Alarms still never wait for the ordinary lane.

**Test.** `a_slow_member_is_waited_for_while_urgent_files_fill_its_link` in `testbed/streams/cases/slow_members.py`, with its mutant.
