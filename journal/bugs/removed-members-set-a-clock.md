# Removed members put a sleeper's versions ahead

Status: fixed, unless the sleeper broadcasts before it has the newest files

Rank 2, and in no release. Found by the simulator (scheming seed 3034124 at ea5b697).

**How it showed.** A member sleeps through the removal of most of its peers, and boots with its old files. They answer with the last time that a version can hold. Its versions
then stay there, in the new epoch too, and soon cannot rise.

**Cause.** A start [follows the clocks in reach](lost-disk-wrong-clock.md), and kept that time for the whole life.

**Fix.** A change that removes members takes their word back. No clock is followed past half of the range of versions, so versions always rise.

**What it broke.** A second reader found that a line which was read before the peers had answered, and still waited at such a change, got a lower version than the line before it.
A time that has raised one version is now kept. `test_a_line_that_waits_across_a_removal_is_not_older_than_the_one_before` shows it.

**Another way in.** A sleeper also went by values that witnesses showed it in its own name, with no check of the signature. Removed members could so raise its versions even when it had
the newest files (changing seed 4024067). It now checks, which the last test in `tests/controller/test_last_version.py` at b61f0fd shows.

**What stays, and why.** A line that it accepts while deceived has its version, and later ones must be higher. The member cannot tell that run from one in which its peers
are still members and its own clock is wrong, where it must follow them to keep its order. Each origin's own order holds. Only comparison across origins suffers.

**Test.** `test_removed_members_do_not_set_a_sleepers_clock`, of which one case is expected to fail, and the one after it, in `tests/controller/test_open_limits.py` at b61f0fd.
