# A simulator and a judge for the machine of streams

## The problem

The prototype of the stream rules passed 4,400 seeded runs, while written cases showed lost and split broadcasts in it. Its judge read the
machine's own state, and excused whatever the design could not do. Its liars were weak, and it had one lane, no readers and no bytes. The
real machine needed an adversary that was written apart from it, and that could afford 100,000 seeds.

| Command | What it does |
|---|---|
| `pytest tests/controller/streams -k "not model"` | Runs the written cases, the mutants, 227 seeds and the judge's own tests, in about two CPU minutes |
| `python -m testbed.streams --seeds 1000 --jobs 4` | Sweeps seeds, at about a quarter of a CPU second each |
| `python -m testbed.streams --first 17 --show` | Prints one seed's timeline. `--frames` adds every message. |
| `python -m testbed.streams.mutating [NAME]` | Looks for a case or a seed that catches a mutant |

## What the judge sees

`testbed/streams/judge` imports nothing of the machine. It reads a record of calls and their answers, readers' events, health, the number of
the first open epoch, and what fate did. Three facts come from the wire and the disks: whose whole status a member has had, which votes have
arrived, and which disks have had a payload's bytes. So `confirmed` is checked against disks, and not against counts.

A member that has lost its folder counts as a fault until its own health says `up`. The next fault may follow at once. That makes health a
promise: one of the holes below was a member that said `up` while it still refused to vote. A renewed key on its folder is no fault, and any
number may be renewed at once. An old image may stand beside all the liars of its model, as a crash.

A quarter of the rests are judged while an origin keeps sending, and in a third the liars keep moving. A group has 60 simulated seconds.

## What it excuses, and why

| Excuse | Why no protocol could do better |
|---|---|
| A liar's slot may split if an old image, or a second copy, votes twice in it, beyond the model's liars, while no process in its reach has had the first vote | The image is in the state of a member that restarted and never voted. That member must vote, since those out of reach may be dead. |
| A gone key with no successor counts as a crash | Its seat casts no votes. |
| A run may wait for `attest` while no strong set runs, if it has confirmed nothing in its epoch, or among liars in its stream. It must name an absent member, and `attest` must end the wait. | Two sets that share only f members can each rank another folder, since those f may have forgotten. |
| A new member that was started without `--first-start` may need `attest` before it votes, if the model has liars and no strong set runs | It looks like an emptied member whose witnesses are away. |
| An emptied member may stay `recovering` if it names a peer that is absent or lies | Only that peer may have its vote, or only that origin can end the slot. |
| An unconfirmed broadcast, or a lone delivery, may be lost if another folder of its name has drained | Nothing shows the group that the first folder exists. Under `uniform` a delivery has no such excuse. |
| A forced closing may lose what was not confirmed. After faults beyond the model, only what a quorum of the new roster has must reach all. | What one survivor has looks like a lie. |
| A confirmed command may come after a later one from another folder, if no honest set of its holders had told the receiver of it. `late` must say so. An ordinary broadcast from an empty folder that has met a peer from its past has no such excuse. | The holders may be dead, and the later one must then be delivered. |
| Versions may be reversed by a second copy where n ≤ 3f, beside other lost folders or gone keys | It is the contract's limit. A written case shows it. |
| A member on a slower link may miss a share with no fault, where the model has liars, or in the urgent lane where quorums last | A liar could feign the slow link, and stop the origin. Alarms could wait, so that half is a choice: one 64 kbit/s member would pace them all. |
| The range of a `missed` may reach past its `count`, over unconfirmed broadcasts of a folder that was lost | Only the next batch could say where the gap ends, and it is lost. |
| A new broadcast may be `replayed` if either member runs twice, or the origin lies | The origin remembers one process of each peer. Remembering every copy has no bound, though remembering a few would narrow this. |
| A liar's broadcast may be a `delivery` twice after a restore | It could as well send the command again. |

On a network, a site dies whole or not at all, and keeps its folders at a renewal, since no plan is proved for an origin in a site that is
half down. One seed showed such an origin stuck until a forced closing.

## What it found

The machine's first version failed 24 of 300 seeds, some of them through the judge's own mistakes. Reading the machine's code
found worse than the seeds did: three of the four splits came from written cases. Each hole below now has a case, unless a seed is named.

| Hole | Faults | Found by |
|---|---|---|
| An emptied member voted for the rival of a slot that was stable at its witnesses, whose instances had ended. The group split. | One liar, one empty folder | Reading |
| A member that was handed a vote back said `up`, and refused to pass the rival on. One member delivered alone. | One liar, two disks in turn | Reading |
| A liar's batch followed a slot that force had cut off, and one member delivered it | One liar | Reading |
| A liar's batch followed the start of a stream that one member listed, and only that member delivered it | One liar | Seeds |
| A command was a `delivery` twice, since a ranked stream was taken to be the highest for good | A second copy, a restore | A written case |
| A folder followed its copy's broadcast, and overtook its own | A second copy | Seeds |
| Confirmed commands came reversed in four ways: in closed epochs, behind slot 0, when a holder's link dropped, and before counts were stable | A lost folder | Seeds |
| One false body starved a newcomer, in an epoch that had no liars | A key that turned later | A written case |
| The cache dropped the body that was needed next, so a member never caught up | A small `payload_bytes` | Seeds |
| Newcomers never recovered from a split after a forced closing, and later epochs never closed | Beyond the model | Both |
| A liar seconded a lone count of a closed epoch, and a new key was mute | Two liars in turn | Reading |
| A member that was removed before it first ran never voted, and a broadcast was stuck | One liar | Seeds |
| An origin that had forgotten its own undecided broadcast was `recovering` for ever | An empty folder | Seeds |
| Two blank copies opened 1,078 streams in four seconds | A second copy | Seeds |
| A member on a slower link missed files, and an ordinary change made a held broadcast `unconfirmed` | None | Seeds |
| A new alarm was `replayed` after its origin's restart | One crash | Seeds |

## Wrong guesses

- The first excuse for old images hid a real split, because it asked only whether the image had voted twice. It now asks who could have told it.
- The order across folders was first demanded whenever the origin could have known of the earlier command. An alarm would then wait for a
  holder that may be dead, so only what the receiver was told counts.
- Two cases were weaker than they read, because the liar's own machine took back the counts that they had forged. Mutants that survived showed it.
- With equal limits at every member, no seed found the cache's hole. With uneven ones, 3% did.

## Mutants

`mutants.py` takes 80 clauses out of the real machine, one at a time, and names the written case that then fails. A crash does not count.
79 are caught. The survivor drains without its marks, and also survived in the prototype. A member now skips only below its own mark, so the
counts that a drain waits for may imply the marks. That is not proved, and the clause stays.

## The last sweeps

| Seeds | Failed | Counts |
|---|---|---|
| 20000 to 23999 | 0 | 1,033 CPU seconds. 245,361 deliveries, 65,755 confirmations, 2,906 changes, 2,569 renewed keys, 206 forced closings, 1,991 empty folders, 1,380 images, 602 copies, 1,127 second copies, 1,283 liars and 155 retired ones. |
| From 100000, stopped after about 4,000 | 6 | Three were the judge's, which demanded what the excuses above now cover, or an exit of a key that knew no living member. Three were the machine's, and are below. |

**The 100,000 seeds have not been run.** They take about seven CPU hours. Three holes in 8,000 seeds say that they will find more.

| Seed | Hole | State |
|---|---|---|
| 100404 | A liar that answered at once with the wrong body stayed a member's first source, once the correct ones had been slow | Fixed |
| 102422 | A member had skipped the start of a stream whose rest was lost with the origin's folder. It waited for the rest, and the lane was stuck. | Fixed |
| 102530 | Under `crash:2` of three, an emptied origin takes a new device in a gone key's seat for a quorum that knows its past. Its next ordinary command overtakes a confirmed one. Versions still give the order. | Open, as the strict expected failure `an_empty_folder_does_not_learn_its_past_from_a_new_device_in_an_old_seat` |

No sweep has run since those fixes. `OPEN` in `tests/controller/streams/test_cases.py` lists the cases that the machine still fails.

`testbed/networks/bundles.py`, which gives this simulator two of its networks, still takes two protocols from `testbed/controller/designs.py`.
Move them before that folder is deleted.

## Not simulated

The migration and its archive, rival certificates, a full disk, damaged rows, real signatures and the runtime's sockets are left to other
tests. The router is modelled, not run: a relayed connection takes the fewest relays, and a lying relay cuts it. Filters lose votes and
offers on a live connection, which is harsher than TCP, and the connection is then made again. No seed sends enough to test speed.
