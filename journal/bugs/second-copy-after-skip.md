# A line that was sent twice is missed, and then comes late from its other slot

Status: open

Rank 3. Found by the [simulator](../testing/controller-simulator.md), in changing seeds 1001575 and 1003138 on 4db3d9b. Shown in simulated time only.

**How it showed.** Histories are short, and an origin sends a line again after a restart or a seal. A member that catches up skips one slot of that line, and delivers later
lines. The line then comes as `replayed`, with the right version. Connected peers held it at the skip, so the member could have had it in order.

**Cause.** Not traced to the end. A skip is decided for each stream alone, and the member does not know which ids it has passed.

**What was tried.** Nothing yet.

**Test.** [test_open_seeds.py](../../tests/controller/test_open_seeds.py), expected to fail.
