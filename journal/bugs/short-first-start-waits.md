# A new member whose first start was cut short waits for all of its peers

Status: fixed

Rank 2. Found by the simulator (`--relapses`, seed 630000514).

**How it showed.** Under `crash:3` of four, a member began on an empty folder without `--first-start`, met one peer, and crashed within two seconds. Restarted alone, it accepted no ordinary broadcast. Had it run a little longer, it would have.

**Cause.** A folder passed for new only once a peer had answered the present run.

**Fix.** The folder saves that a peer has answered it and knew of no other folder.

**Test.** The first of `tests/controller/simulation/test_waits.py`.
