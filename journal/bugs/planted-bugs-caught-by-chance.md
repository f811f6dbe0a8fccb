# Planted bugs were caught by chance, or only after 180 s

Status: fixed

Rank 2. Found by running `tests/chaos/test_planted.py` on two busy cores.

**How it showed.** One cut of three lost almost no verdict, and "voting before recovery" often waited out the recorder's patience.

**Cause.** The faults relied on some writer's verdict being under way, and a checkpoint could save it. A cluster that has lost data may never come to rest.

**Fix.** The striker sends a verdict of its own at the worst moment, and repeats a power loss that a checkpoint may have covered. The test stops a run whose history
shows the symptom, and has `chaos check` judge that. The plants and their symptoms are unchanged.

**Test.** `tests/chaos/test_planted.py`.
