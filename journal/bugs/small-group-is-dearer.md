# A small group's plan costs far more than in 0.7.0

Status: fixed

Rank 3. Found by the testing of requests and batches in release 0.8.0.

**How it showed.** From an end of a cheap link between a site of six and a site of one, the price was 217, against 113. From `b3`, which has no link to the other site, it was 229 against 112. Every wiring kept one flaw, so the flood was all that was left.

**Cause.** There were two. When the large site is lost, one correct node remains. The annealer counted it both as the node that may deliver and as the one that is left out, so it saw a flaw that no edit could mend. And the plan of 113 has the origin write to the far node only after another node has answered, which a wiring could not say. The per-node walk had hidden both until it left networks.

**Fix.** The search leaves out a placement with a faulty origin in which only one node's delivery counts. Where no node can lie, a wiring's origin may hear others and relay. Twelve seeds of twelve now give 113 and 112, in under 0.1 s. Both checkers still try every placement.

**Tests.** [test_small_groups.py](../../tests/search/networks/test_small_groups.py), from both origins.
