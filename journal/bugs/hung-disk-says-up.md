# A member whose disk hangs delivers nothing, and its own health says that all is well

Status: open

Rank 3. Found by the testing of the core, from a lead.

**Promise.** A member is `up` only if it is level with the group, and health warns after 10 s of a broadcast that cannot be delivered.

**How it shows.** `scripts/core/hung_disk_says_up.py`. One member's `fdatasync` never returns. After 25 s its program still lacks an alarm that a peer has
delivered, and its last health has every member `up`, `faults_left` 1, and no warning or alarm. Its peers do see it: as `unreachable`, or with `--slow` as `behind`.

**Cause.** `Controller._sync_in_the_loop` (controller/controller.py) syncs a quick disk in the event loop, so the whole member stands still, and an
embedding program with it. With `--slow` the loop runs, but `Watch` (controller/machine/health.py) judges the member by what it has taken in memory,
and nothing looks at how long a sync has been under way.
