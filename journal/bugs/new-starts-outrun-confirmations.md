# Broadcasts end `unconfirmed` beside new starts and a slow member

Status: fixed while enough members that can confirm make progress, and open otherwise

Found by the simulator's seed 50000813.

**How it showed.** Seven members ran under `crash:3,uniform`, with one dead, two restarted and one slow. A burst of more than a share ended `unconfirmed`, though all members got it.

**Cause.** The origin paced itself by the stable slots. Members that no strong set has answered make a slot stable, but count for no confirmation, which therefore needed the slow member.

**Fix.** Under crash faults, the origin paces itself by its confirmations for as long as enough members that can confirm make progress. Among liars it cannot, since they could feign any rate.

**Test.** `new_starts_do_not_let_an_origin_outrun_its_confirmations` in `testbed/streams/cases/confirming.py`, with its mutant, and the seed.

**What is left.** Where a third or more may fail, a dead member and a restarted one can leave too few that can confirm. The origin then stops pacing itself, so an ordinary burst of more than a share ends `unconfirmed`, though every running member has it. It could wait instead, since that would hold up no alarm. Seed 56004905 showed this. `test_an_ordinary_burst_waits_while_the_only_other_holder_is_a_new_start` in [test_open_bugs.py](../../tests/controller/streams/test_open_bugs.py) is expected to fail.
