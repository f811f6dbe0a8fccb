# If a member was dead at the upgrade, a removed liar can forge in the unsigned epoch

Status: fixed, unless the dead member is itself among the removed liars, or a liar keeps the epoch open

Rank 2. Found by the [widened simulator](../testing/controller-simulator.md), in the redesign of epochs and catch-up.

**How it showed.** A group of release 0.4.0 runs its epoch with new keys while one member is dead. Later a member sleeps through a change, and boots
with its old files. Removed members, more than its epoch allows to lie, witness a made-up value in the first epoch, and it delivers that in a
correct origin's name. The manual's step, with every member up, avoids it. A member that joined later was open to the same forgery until it had itself met
every member. That is fixed: it closes the epoch once it is level with more members that have closed it than there can be liars.

**Cause.** An epoch without signers is closed only once all members have compared it, and until then witnesses are all that there is.

**Fix.** The epoch is *paused* once all members have had the same of it, but for old members that have never shown new keys (`machine/unsigned.py`).
Nothing more is then taken or skipped in it. Such a member signs its arrival, and every member passes that on before anything that it fetches. An arrival ends the
pause until the next comparison. So what a sleeper brings still reaches all, even those that never meet it, and no other member can reopen the epoch.
A closed epoch could also be made to skip slots that nobody had filled (changing seed 206907). That has ended too.

**Why the rest has no fix.** b is down at the upgrade, under `crash:3`. Later d starts, and hears only b, under b's new keys, with a value of the dead a.

- In one run nothing has changed since. b is correct and has delivered the value, and the others are dead, so d must deliver it.
- In the other the group has removed b while d slept, and b has made the value up.

d hears the same in both, and has the same disk. Release 0.4.0 gave a no key that b lacks on their link, so b can make up whatever a could have left with it. No new format
can add a proof afterwards, and d cannot wait for a third member, since in the first run there is none. The same holds of any member, until d has compared the epoch once: for about six seconds after the seal, or for as long as
an old member that has shown new keys is down. So the manual's step stays: run the first new epoch with every member up, or remove the one that is not.

A liar does the same by staying connected and never reporting what the others have (cunning seed 4009402 on b96c6ed). No member can then close the epoch until that liar is removed,
and one that sleeps through the removal is open to more removed members than may lie. The two runs above are of a model without liars. Where a value needs several
witnesses, n - f members might agree in two rounds to close the epoch. That was not built or tried.

**What was tried.** Closing without the absent members needs no signature, and splits the set when one of them returns with a value that only it has delivered.

**Tests.** `test_an_unsigned_epoch_cannot_be_forged_in_because_a_member_was_dead_at_the_upgrade` in `tests/controller/test_sleepers.py` at b61f0fd,
and `tests/controller/test_unsigned.py` at b61f0fd, whose last two are the second run and the silent liar, and are expected to fail.
The member that joins later is in `tests/controller/test_joining_after_upgrade.py` at b61f0fd.
