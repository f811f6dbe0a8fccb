# A removed member never stops if the rest go back to one protocol

Status: fixed

Rank 3. Found in the testing of removals on networks with relays, by reading the code, and shown on real processes.

**How it showed.** Site c is removed, and the four members that stay, which all have links to each other, go back to one protocol. Nothing fails. c1 and c3 exit with 3.
c2, which has links only to those two, still runs after 150 s, and says that it waits to hand over to a1, a2, b1 and b2. If it also has a link to a1, all three stop in two seconds.

**Promise.** docs/controller-changes.md: a removed member "hands over what it holds, and then stops by itself". The known issue covers only one that was down.

**Cause.** `Chain.are_linked` takes every pair as linked once the latest certificate has no layout, although that says nothing of a removed member's links. So c2 dials members that it cannot reach, and `Leaving.untold` keeps neither neighbour waiting.
[With plans it exits at once instead](inner-member-leaves-without-handover.md).

**Fix and test.** The same as for that bug. `Exits` takes a removed member's links from its own last certificate alone.

**Script.** `journal/bugs/scripts/groups/inner_member_never_stops.py` at 3b2959cd.
