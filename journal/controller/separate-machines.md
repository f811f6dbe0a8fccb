# The controllers on separate machines, with power losses

## The question

Every fault test of the controllers has run on one machine, where a killed process leaves its unsynced writes in the page cache, and all members share a kernel and a clock.
The rules assume that nothing leaves a member before it is on its disk. Does that hold when whole machines lose their unsynced writes, several or all at once, while real links between them are cut?

Seven machines are the fewest that give each member of a `crash:3` or `byzantine:2` group its own.

A second run asks whether the fix for what the first one found holds under the same faults.

## The method

Seven virtual machines of two cores each ran four groups at once, with `python -m testbed chaos member` at 30 lines a second for each member. A power loss there kills the programs and drops what they have not synced.
The histories were on a disk that was not struck. Links had 8 to 12 ms of delay each way.

In 315 seconds all seven machines lost power six times, once a second after a change of epoch, and single machines eight times. There were two changes of epoch, a partition of three against four, a one-way cut, a pause,
70 seconds of slow disks and then 1% packet loss. One member came back on an old image, and later on an empty folder, and lost power again while it caught up. The group with two liars has no fault to spare, so it lost no folder.

## The results

| Group | First run, on 220921f4 | Second run, on 5f84674d |
|---|---|---|
| A pair, `crash:1` | Held, with 15,371 confirmed lines | Held, 13,946 |
| Seven, `crash:3` | Held, 56,027 | Held, 50,160 |
| Seven, `byzantine:2`, one liar | **Broken:** the member that lost its folder got 92 of the liar's broadcasts as `delivery` again. The other nine promises held, with 47,673 | Held, 42,882 |
| Seven, `byzantine:2`, two liars | Nothing broken, 39,660 | Nothing broken, 35,733 |

No power loss lost anything. The one failure had nothing to do with power: a member believed a liar's word that its whole history was new. The simulator's judge had excused that, on the argument that a liar can send a command again anyway.
But release 0.7.0 marked such broadcasts `replayed` whenever peers in reach had them, and so does the machine now.

A trial of the scripts on one machine also showed that a liar could give two payloads one version, in its two lanes. The lane is now part of the version.

## What it does not show

A sync on these machines never lies, and no block is half written. No member was added or removed, and no group ran on a network with relays.
