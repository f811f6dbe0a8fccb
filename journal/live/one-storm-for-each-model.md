# One storm for each fault model

A dossier for groups under `crash:3 or byzantine:2 or outage:1@site` said "with those faults injected", and listed no lie. A run of plans had one storm, under a placement drawn from the largest of all models together. Seeds 1 to 6 gave liars twice.
The drills had liars, but they test only the rules, and the page did not mention them.

| Option | Result |
|---|---|
| Say on the page that the drills had liars | True, but no controller would have met a forged frame. Rejected |
| Always draw a placement with liars | Then no node is killed, and the same complaint holds for `crash:3` |
| Several storms on the same nodes | A node that has lied is ignored until the next epoch, so the second storm would have more faults than any model allows |
| A storm for each model, on new nodes | Chosen. The drills and the count of prices run only with the first |

Two models share a storm if one placement is among the largest of both, and `crash:0` needs none. The storms run one after another, so that a run needs no more ports or memory than before.
The cost is one more start and storm for each further model. Work on the speed of live runs should look at that first: the later storms could run beside the first.

A run of 0.7.0 under several models has no `storms` in its report, counts as outdated, and is repeated.

## Cut links

A placement's cut pairs are really disconnected before the storm, and stay so. In the drills a cut pair carries nothing in half of its drills, and otherwise loses messages as a crasher does.
With the drills' cuts taken out, the storm alone still catches a flood along a spanning tree of the ring (`tests/live/test_cuts.py`).
