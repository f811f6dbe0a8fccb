# Members wait at a hole that one of them has skipped

Status: open

Rank 2. Found by the simulator, in hard seed 371001307.

**How it shows.** One member skips an old batch and delivers what follows. The group then changes, and the origin dies. The others wait for the origin, and lack those later broadcasts until it returns. Health names it.

**Cause.** It has not been traced. One member's word is probably too little evidence under the new model. No fix has been tried.

**Test.** That seed in `tests/controller/simulation/test_seeds.py`, which is expected to fail.
