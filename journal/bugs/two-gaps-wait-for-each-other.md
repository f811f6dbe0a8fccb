# Two gaps of one lane wait for each other, and members differ for good

Status: fixed

Rank 1. Found by the simulator, in hard seed 700040586.

**How it showed.** A new member lacked two branches of a forked lane, with no `missed`, although peers in reach had delivered them. It had stopped asking.

**Cause.** The branches shared an ancestor. One delivery had asked a silent source for it, and had stepped aside. The other left the batch to that request and kept its turn, so the first never moved on to the next source.

**Fix.** A search leaves a batch only to one whose source still has credit, or had it a moment ago.

**Test.** That seed in `tests/controller/simulation/test_holes.py`.
