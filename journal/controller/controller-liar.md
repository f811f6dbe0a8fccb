# A liar and a judge for the controller

## The problem

The proof covers one broadcast. Release 0.3.0 added ordering, catch-up, limits and epochs by hand, and one liar broke
that layer in nine ways. Its tests had liars too, but each test played one attack that the runtime's author had thought
of. The new runtime is a pure state machine, so it can be run under seeds. The liar and the judge were written apart
from it, from the promises in the manual.

## Options

| Choice | Taken | Not taken, and why |
|---|---|---|
| What a liar is | The real machine as a mask, a filter on what the mask sends to each peer, and 20 tricks that write frames directly | Random bytes alone: a bad frame convicts its sender at once, and the run then has no liar. One draw in 33 still sends them. |
| What the judge reads | Events, `accepted`, `confirmed`, health, and the size of memory and disk | The machine's own counters. A judge that knows the design shares its mistakes. |
| When a run is over | When every promise holds twice in a row, or after 120 simulated seconds | When no member is busy. A member that is stuck is not busy. |
| A liar's share of memory | Repeat one trick until as many rounds again add under 24 bytes a round | A formula from the limits. The constant terms hide a leak for longer than a seed can run. |
| A liar's share of time | A burst of 8 alarms must arrive within 0.2 s while liars flood | Counting requests to send again, which is the design's own mechanism |

Restarts, partitions and slow links cost nothing, so a run may have any number beside f liars. A lost disk or a removal
takes one of the f places, and gives it back only when health says so. That puts health under test too: if it says `up`
too early, the next fault breaks a promise. With no place left they still happen, but only in a group that is whole.

## Chance alone was not enough

The first version drew steps and tricks independently. It found four faults in its first 4,000 seeds, which made it look
strong. Taking fixes out of the runtime showed otherwise.

| Fix taken out | Independent draws | What it needed | Then |
|---|---|---|---|
| Votes are saved before they are sent | 0 in 1,440 seeds | `ambush`: cut the power at the moment of the first delivery | 5 in 167 |
| No quota on decided values that wait | 0 in 425, with the quota on votes: all members then stall alike | the quota on decided values, and one member with more room | 5 in 25 |
| The history is shared by origin | 0 in 426, reported under other promises | `drown`, and an exact count in `missed` | 5 in 78 |
| A sealed epoch delivers only what is stable | 0 in 740 | `tip`: all types of message to one member, the first few to the rest | 1 in 691 |
| A skipped value is vouched for by digest | 0 in 768 | a theme with small, unequal histories | 3 in 479 |

So a run has *plots* of several moves, and three seeds in ten keep to a *theme* of a few steps and tricks.
`testbed/controller/mutants.py` keeps 14 such mutants, ten of them for the nine faults of 0.3.0, and a test demands that
each is found and that the same seed passes with the fix.

A wrong guess: flooding a correct origin's slots with the same junk at every member did nothing, because the liar was
then the first to send each value and paid for it. Only junk that differs for each victim is charged to the correct
voter that passes it on.

## What it found

"Read" means found by reading the design, before any seed ran.

| Fault | By | Fix |
|---|---|---|
| Two values with one digest in a slot: dropping the loser deleted the winner's payload, and the member crashed | read; 18 in 4,000 seeds | They share the rows |
| After a restart, a saved `stable` above `taken` kept a member from ever fetching. No liar was needed | 3 in 4,000 | Reports are weighed against both counts |
| One peer had pruned a value and one had not: too few to fetch it, too few to skip it, so its origin was stuck | read; 4 in 4,000 | Digests outlast values |
| The same, because a member that skips has no digests and skipped further than it had to | 3 in 22,000 | A skip stops at each peer's floor, and at any proven slot |
| Reports that came before a stream was known were not counted. With f members silent, a confirmed broadcast was never delivered | about 10 in 24,000 | They are counted |
| A removed member and a liar made a value stable in a sealed epoch, and one member alone delivered it | 1 in 22,000 | Only an open epoch makes a value stable |
| A removed liar stayed connected when a later epoch was dropped before an earlier one | 4 in 22,000 | A connection ends with its epoch |
| An epoch counted as drained at members that had never heard of a stream which another had delivered from | 1 in 75,000 | Reports of unknown streams keep it |
| Under a uniform model, a member delivered and died, and the rest dropped its epoch before they had decided | 1 in 40,000 | Such an epoch is kept |
| An old disk opened an epoch again that all others had dropped, and delivered in it | 3 in 75,000 | It seals what a correct peer has sealed |
| Witnesses were remembered under an epoch that was then dropped, so a value was never proven | 1 in 75,000 | A repeat renews them |
| A duplicate, and an old command as fresh at a new member: a value that was skipped or not yet fetched came again as a repeat | 4 in 75,000 | Such a repeat is `replayed` |
| A liar that withheld one answer and overstated its reports slowed a restarted origin | 2 in 75,000 | It asks again when a peer has more |
| Where a rule fires on one vote, junk passed on by a correct voter filled its quota, and a correct origin went slot by slot | read; 1 in 300 trials | The nearest slots always have room |
| A liar that trickled a payload held up a correct origin for 1,000 s a MiB, and as an origin it kept one member behind | read; 1 in 26 trials | A transfer changes its source |
| A pruned `missed` entry counted as one broadcast | 10 in 4,000 | It waits for the program |
| A correct origin's versions fell when its clock went back, in six ways | 5 in 4,000 at first | Its highest version is never pruned, and is learnt again |
| A liar's blocked stream made correct members look `behind`; a member absent from an older open epoch looked `up`; a report from a lost disk left a member `behind` for ever | 1 to 4 in 24,000 each | Health counts each rightly |
| An origin that lost two disks delivered a recalled broadcast on its own word | 1 in 22,000 | It waits for witnesses |
| Reports of made-up streams took 15 MB a liar, 100 times all else | siege | 4,096 of them are kept |
| A false alarm about an old disk; strangers that evicted a member's own dials; a sample program in which a liar could hold a setting for ever | read | |

Two of these came in with other changes, to code that had just passed. Run the seeds after every change to the machine.
The last faults came once in 40,000 to 75,000 seeds, and most needed a change of epoch or a lost disk, so that is where
any that remain are likeliest to be.

## Where the judge was wrong

Each of these was a failure that the manual does not call one.

- A broadcast that the program missed, and that is sent again, may come as `replayed`.
- `confirmed` outlasts its origin only if n > 2f. Two members that tolerate one crash confirm on one disk.
- A disk lost beside f liars while an older epoch is still open is one fault too many. So is losing the last copy.
- Health cannot know what only a lost disk had.
- Until every correct peer has answered a member that lost its disk, it is faulty, and its broadcasts may come `late`.
- A count in `missed` hid that a member still lacked more, and the run took a second disk too early. It now waits for health.
- With two slots a stream, an origin has one broadcast in flight, so the 200 ms on a slow uplink is tried only with more.

One promise could not be kept. A member that has lost a disk *and* had a wrong clock cannot always date a broadcast: on
a restart, a current disk with an unsent broadcast looks the same as an old copy whose broadcast was overtaken long ago.
Members still agree on every version. The manual states the exception, and the judge exempts exactly those broadcasts.

## What it does not cover

- Sockets, the handshake and the processor's shares, which are outside the machine. `chaos controllers` has those.
- An epoch that changes the fault model, and histories that differ by more than 1,024 values.
- Defences against a lost disk overlap, so ordinary seeds seldom need any one of them. Under the theme of lost disks, taking
  out the recall of votes failed 12 of 255 seeds, the origin's distrust of its own word 12 of 989, leaving a disputed slot
  7 of 1,402, and waiting for the peers or fetching before voting only 2 of 1,400 each.
- The pacing of an origin above 500 broadcasts a second, which no seed sustains.

The largest siege, two liars forging in every stream of an 8-member record, levelled off at 4.5 MB a member, but only
after 25,600 rounds. The tests use 5 members.

## Result

`python -m benchmarks.controller.simulation` passes seeds 0 to 99,999 on commit 5b4f580, at about 70 ms of processor time a
seed. They hold 1.5 million broadcasts, 730,000 tricks, 387,000 restarts, 61,000 lost disks and 50,000 epochs, and
programs were handed 1.3 million of the liars' broadcasts. Most of those seeds had been used to find faults.

Of 45,000 seeds that had never run, from 300,000 on, two failed (305049 and 312012), both in one way. A disk that began
empty is copied before the member has caught up, and is put back much later. Its broadcasts then get versions above the
origin's newer ones, although the clock is right. The cause is a rule that raises versions on a disk that was never
ready. It was meant to narrow the exception above, and trades a fault with a wrong clock for one with a right clock.
Without that rule both seeds pass, and it is gone.

Seeds from 400,000 on then found another (411863 and 437366). After a lost disk with a slow clock, a liar withheld an old payload until the
member gave up waiting for it, and the member dated new broadcasts below that old one. It now also rises above the values that more peers than there are liars have vouched for.

With both fixes, 99,998 of the seeds 400,000 to 499,999 passed. [A later entry](controller-fresh-seeds.md) has the causes of the other two:

| Seed | What the judge saw |
|---|---|
| 487232 | Two members still waited for eight 600-byte broadcasts after 0.4 s, beside a liar that reconnects |
| 494143 | A member with two links cut lacked a broadcast that another had, and the health of both looked well |

| Fault of 0.3.0 | Promise that the mutant breaks | Seeds until it was found 5 times |
|---|---|---|
| `lost_alarm` | accepted everywhere | 21 |
| `split_sets` | same sets | 167 |
| `forked_setting` | one id, one payload; same settings | 8; 10 |
| `epoch_split` | same sets | 27 |
| `evicted_history` | a share of the history | 136 |
| `stall` | no throttling | 7 |
| `many_streams` | a share of memory and disk | 5 |
| `restarts_add_up` | same sets | 156 |
| `slow_link` | no throttling | 5 |

Each mutant's seeds keep to the group, limits and steps that its fault needs.
