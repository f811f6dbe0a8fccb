# A liar's id comes twice, with two versions

Status: superseded. It was open in the controller that 0.6.0 [replaced](../controller/hash-chains.md)

Rank 2. Found by the testing of liars, on release 0.4.0.

**How it showed.** A liar sends one id in two streams with two times. A member that gets the lower first hands over the higher as `replayed`. Programs
that keep the highest version agree.

**Cause.** An id leaves out the time, because an origin that has lost its disk must give out ids before it knows how high its versions have been.

**Why there is no fix.** Members can agree on one version for an id only if the id fixes it. Otherwise a liar gives the id one version at a member
that then sleeps through a change, and another in the next epoch. The others cannot wait for the sleeper, and nothing tells them of the first.

So the version would be final at `accepted`. Now take a correct origin with a new disk, that accepts a setting while it is cut off.

- In one run its clock is right, and its earlier versions are lower.
- In the other the clock has gone back to the same reading, and its earlier versions are higher.

It gives out the same id in both, so in the second its newer setting loses to the older at every member. One of three things must go: accepting while
alone, rising versions after a lost disk, or one version for a liar's id. The first two protect correct origins in ordinary faults. The third concerns only
a liar's own broadcast, which is still one `delivery`, and every member ends with the same highest version.

**What was tried.** Putting a raised time into the id gives a correct origin's broadcast another id than `accepted` did, and only renames the liar's two
events. Letting the first win splits the versions for good.

**Test.** `test_a_liars_id_comes_once_with_one_version` in `tests/controller/test_open_limits.py` at b61f0fd. `journal/bugs/scripts/liars/two_versions.py` at b61f0fd7
shows it on real processes.
