# A start whose clock went back ignores the clocks of members that join later

Status: fixed

Rank 1. Found by the simulator (`--hard`, seed 910002292). Both members of a pair had lost their folders, which is more than the model allows.

**How it showed.** One of them had sent a line alone. Every clock was behind when its next run started. That run went on through a change that brought members with right clocks, and confirmed a line below the lone one.

**Cause.** A run looked at its peers' clocks only until it was informed.

**Fix.** A run whose clock is known to have gone back looks again at each change, until it has settled under the new certificate. What it has signed before keeps its number and its verdict, so it can still be [outranked](lone-line-outranks-confirmed.md).

**Cost.** If the number rises, the run signs nothing until a quorum has saved it, which takes one round trip.

**Test.** The second of `tests/controller/simulation/test_waits.py`.
