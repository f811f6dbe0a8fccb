# An earlier build of 0.7.0 accepts today's, and then calls it a liar

Status: fixed

Rank 2. Found by the testing of the controller's fixes, on real processes (`journal/bugs/scripts/holes/mixed_builds.py` at 3b2959cd, with 35dcdcca as `OLD_RBF`).

**How it showed.** Three members are restarted one by one on today's build, and show each other as `up`. At the first broadcast of 100 kB, the old ones mark the new one as `liar` and ignore it. Broadcasts stall until the last is upgraded. Short broadcasts pass.

**Promise.** A group recovers by itself, and builds that cannot be mixed refuse each other and say so.

**Cause.** `Piece` and `Will` are new on the wire, but `channel.VERSION` is still 6.

**Fix.** The version is 7, so the two refuse each other at the greeting.

**Test.** Only the script, since it needs a build that was never released.
