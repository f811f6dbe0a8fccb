# A start counts removed members as having answered

Status: fixed

Rank 1. Found by reading the limits, and then by the simulator (seed 7102981).

**How it showed.** An origin lost its folder while the only other holders of its confirmed broadcasts were being removed. Its next broadcast was confirmed with a lower version, or came before them.

**Cause.** `Settling` counted every removed member, since nobody asked them.

**Fix.** A removed member hands its saved claims over with its heads, and counts only once it has been taken. Members pass those claims on.

**Cost.** A member that was down while a dead member was removed may confirm nothing until the closing or `attest`. Health names that wait.

**Test.** `test_a_start_learns_what_only_a_removed_member_knew` in `tests/controller/simulation/test_starts.py`.
