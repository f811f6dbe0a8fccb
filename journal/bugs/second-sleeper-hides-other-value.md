# Another sleeper's word, or a new member's, hides the value that void keys have given a sleeper

Status: fixed

Rank 1: a split, by one removed member. Found by the [simulator](../testing/controller-simulator.md), in scheming seed 4910090.

**How it showed.** A removed origin gives a sleeper [another value for a slot](other-value-after-seal.md). The sleeper then meets a second one, or new members, before it learns of the seal.
It alone has that value, never gets the confirmed one, and all show all as `up`.

**Cause.** It carried only what it had taken since a correct member last said that the epoch was open. Those said so, and did not know better.

**Fix.** It goes back to when more than f members said so, and counts only those that run that epoch.

**Cost.** If no more than f of those have lately been in reach, a sleeper carries all that it has taken since the next one was. With a member that has long been dead, that can be its whole history.

**If it was ready.** A member that was ready for the seal takes itself for a sleeper only if too few have lately called the epoch open, and a second sleeper is enough. Asking for more than f there
would make every member carry its history at an ordinary seal, whenever one is dead in a small group. So it [compares digests](ready-sleeper-carries-nothing.md) over the same span, and carries only where they differ.
That file has the limits of the comparison.

**Tests.** `test_a_second_sleepers_word_that_the_epoch_is_open_hides_no_other_value` and the next two, in `tests/controller/test_sleepers.py` at b61f0fd.
