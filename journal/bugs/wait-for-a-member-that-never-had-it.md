# A lane waits for a dead member that never had the batch

Status: open, and no fix is possible

Rank 2. Found by the simulator, in plain seed 600400434 and outage seed 600328556.

**How it showed.** In the first, two of four members under `crash:3` lost their folders, one of them the origin. The lane waited at a hole for a dead member. In the second, the origin was a removed liar, and a removed member whose head lay behind the hole did not stop.

**Why it stays.** The members would see the same if the absent one were correct and slow, and had delivered the batch. A skip would then lose it. Health names the member. The wait ends when it answers, or once it has been removed and its epochs closed.

**Tests.** Those seeds in `tests/controller/simulation/test_seeds.py`, which are expected to fail.
