# A small mesh in which most nodes may crash got no plan

Status: fixed

Found by the cluster's recorder with seed 1, once its check of timed searches was strict again.

**How it showed.** Four nodes under `outage:1@vendor,crash:1` were `none-found` after 7 CPU-seconds, though a flood is a plan. So was `crash:3` on four nodes, and at times on six.

**Cause.** Every built start has a vote, which needs quorums that such a group lacks. The walk seldom repaired it.

**Fix.** If a build leaves a node out, there is no plan yet, and no placement has a liar or is uniform, the search starts once from a flood.

**Test.** tests/search/networks/test_many_crashes.py. Of 1,726 small problems that the recorder draws, over 40 had no plan within 0.6 s, and now all have one.

**Cost.** None.
