# If a member was dead at the upgrade, a removed liar can forge in the unsigned epoch

Status: open

Rank 2. Found by the [widened simulator](../testing/controller-simulator.md), in the redesign of epochs and catch-up.

**How it showed.** A group of release 0.4.0 runs its epoch with new keys while one member is dead. Later a member sleeps through a change, and boots
with its old files. Removed members, more than its epoch allows to lie, witness a made-up value in the first epoch, and it delivers that in a
correct origin's name. The manual's step, with every member up, avoids it. A member that joined later was open to the same forgery until it had itself met
every member. That is fixed: it closes the epoch once it is level with more members that have closed it than there can be liars.

**Cause.** An epoch without signers is closed only once all members have compared it, and until then witnesses are all that there is.

**What might fix it.** Close it once all the members that answer have agreed for long enough. A sleeper could then be left with values that nobody takes.
It was not tried.

**Test.** `test_an_unsigned_epoch_cannot_be_forged_in_because_a_member_was_dead_at_the_upgrade` in [test_sleepers.py](../../tests/controller/test_sleepers.py).
The member that joins later is in [test_joining_after_upgrade.py](../../tests/controller/test_joining_after_upgrade.py).
