# A forced closing drops a broadcast that a living member holds

Status: fixed

Rank 1. Found by the testing of rollouts, on ad3b774f.

**How it showed.** After `--close` under `byzantine:1`, one of the two members that were left never got a confirmed setting of the other. No `missed` and no warning showed it.

**Cause.** Only an honest set was believed, and a batch's predecessor across a forced closing was dropped in silence.

**Fix.** Survivors hand on what they claim at the closing, and members vouch for it once a quorum holds the same batch. A predecessor that nobody hands on is `missed`. See [the decision](../controller/salvaging.md).

**Test.** `a_lone_holder_hands_on_after_a_forced_closing` in `testbed/streams/cases/salvaging.py`, with its mutant.
