# A new member that soon goes to sleep can be forged to in the unsigned epoch

Status: fixed, unless it falls asleep before it has the whole unsigned history

Rank 2. Found by the [simulator](../testing/controller-simulator.md), in changing seed 3900062.

**How it showed.** Every member has closed the first, unsigned epoch. A new one joins, fetches the history, and is cut off within seconds. Members that are removed
later witness a made-up value in that epoch, and it delivers that.

**Cause.** It followed its peers in closing the epoch only after its own seal, and only every three seconds.

**Fix.** It closes the epoch as soon as it has all that a correct peer has closed, before or after its seal.

That showed another fault. A stream of a closed epoch kept the counts that peers had reported. If those were higher, as for a stranded line, the origin's later lines
waited for it for ever. Such counts now end at what the member has.

Following at once also made an old race likely (cunning seed 3030867). A member said that it had closed the epoch before its last counts were saved and reported, and a second
new member closed it with less. Each now says so only once that is on its disk.

**What is left.** A member that falls asleep before it has the whole unsigned history has only witnesses for the rest, as in [unsigned-epoch-stays-open](unsigned-epoch-stays-open.md).

**Why that has no fix.** The new member e lacks a line of a, under `crash:3`. It starts, and hears only c, which shows it a line in that slot.

- In one run nothing has changed, c is correct and the others are dead. So e must deliver the line.
- In the other the group has removed c while e slept, and c has made the line up.

e has the same disk and hears the same in both. Saving the counts at which its peers closed the epoch would stop a made-up slot, but c can fill the slot that e lacks just as well. A hash of the
history, sent with the word that the epoch is closed, would shorten the window. It needs a new message, and does nothing for a member that sleeps before it has met a peer.

**Tests.** `test_nor_if_it_goes_to_sleep_as_soon_as_it_has_the_history` and the next, in `tests/controller/test_joining_after_upgrade.py` at b61f0fd, and
`test_nor_does_it_once_the_stranded_lines_are_pruned` in `tests/controller/test_stranded.py` at b61f0fd. The last two in the first file are the two runs, and the second is expected to fail.
