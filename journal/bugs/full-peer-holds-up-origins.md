# One member's full disk holds up the healthy origins

Status: fixed

Rank 2, and never released. Found by an independent test of the fixes for small disks.

**How it showed.** Under `crash:1`, another program left 12 MiB on one member's disk. A healthy origin confirmed 17 files of 300 kB, and then nothing for as long as the test watched.

**Cause.** A member used to die on a full disk, and now waits. Its origins took it for a slow member, which gets over a minute for such a file, and more while it says that it is fetching.

**Fix.** A member's standing says that its disk is full, and no origin then waits for it. It also stops saying that it is fetching, which alone still leaves the minute, as beside an origin of 0.10.0.

**Cost.** That member may get `missed` once it has room again, like one that was down.

**Test.** The case `a_member_whose_disk_is_full_holds_up_no_origin`, and its mutant.
