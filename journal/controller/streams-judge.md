# A simulator and a judge for the machine of streams

## The problem

The prototype of the stream rules passed 4,400 seeded runs, while written cases showed lost and split broadcasts in it. Its judge read the
machine's own state, and excused whatever the design could not do. Its liars were weak, and it had one lane, no readers and no bytes. The
real machine needed an adversary that was written apart from it, and that could afford 100,000 seeds.

| Command | What it does |
|---|---|
| `pytest tests/controller/streams -k "not model"` | Runs the written cases, the mutants, 227 seeds and the judge's own tests, in about two CPU minutes |
| `python -m testbed.streams --seeds 1000 --jobs 4` | Sweeps seeds, at about a quarter of a CPU second each |
| `python -m testbed.streams --upheaval` | Sweeps seeds that crowd restores and changes together |
| `python -m testbed.streams --first 17 --show` | Prints one seed's timeline. `--frames` adds every message. |
| `python -m testbed.streams.mutating [NAME]` | Looks for a case or a seed that catches a mutant |

## What the judge sees

`testbed/streams/judge` imports nothing of the machine. It reads a record of calls and their answers, readers' events, health, the number of
the first open epoch, and what fate did. Some facts come from the wire and the disks: whose whole status a member has had, which folder opened
each stream, which votes have arrived, and which disks have had a payload's bytes. So `confirmed` is checked against disks, and not against counts.

A member that has lost its folder counts as a fault until its own health says `up`, and an image until its health says so of all. The simulator
polls health between its moves, and the next fault may follow in the same millisecond. That makes health a promise. A renewed key on its folder is
no fault, and any number may be renewed at once. An old image may stand beside all the liars of its model, as a crash. A replaced device is a
fault until it exits. A member that has run beside a copy is restarted before its key is renewed, since only then is it handed the copy's votes.

A quarter of the rests are judged while an origin keeps sending, and in a third the liars keep moving. A group has 60 simulated seconds.
A quarter of the runs end with 18 idle seconds. A member may then write nothing, and send each peer a byte a second, with ten more for each
broadcast that some member lacks. Its memory must stay within about twice what was measured, which grows with keys, streams and lies.

## What it excuses, and why

In these cases no protocol could do better.

| Excuse | Why |
|---|---|
| A liar's slot may split if an old image, or a second copy, votes twice in it, beyond the model's liars, while no process in its reach has had the first vote | The image is in the state of a member that restarted and never voted. That member must vote, since those out of reach may be dead. |
| A gone key with no successor counts as a crash | Its seat casts no votes. |
| A run may wait for `attest` while no strong set runs. It must name an absent member, and `attest` must end the wait. If it has confirmed in its epoch, another folder's stream of at least its rank, or a blank folder, must have been shown since. | Two sets that share only f members can each rank another folder, since those f may have forgotten. |
| A blank folder may stay `recovering` if it names a seated peer that is absent or lies, and that it has not met at a rest | That peer may have its vote, or may still rely on its count. |
| So may a member that names the origin of a slot in which its lost folder voted, if that origin is absent or has lost a folder too. Under `uniform` it need not have voted. | Only that origin can end the slot, and the proof covers no second fault in it. |
| So may a new key on another folder, while an earlier epoch with liars awaits an absent member | It cannot know its seat's votes. |
| An unconfirmed broadcast, or a lone delivery, may be lost if another folder of its name has run after the change. The broadcast may then come after its folder's later ones, if it was called `unconfirmed` first. | Nothing shows the group that the first folder exists. Under `uniform` a delivery has no such excuse. |
| A forced closing may lose what is then called `unconfirmed`. After faults beyond the model, only what an honest set of the new roster has must reach all. | What fewer have looks like a lie. |
| A confirmed command may come after a later one from another folder, if the holders that had told the receiver of it could all fail, or without liars if none had. A holder has told it after a heartbeat, or on a later connection. `late` must say so. An ordinary broadcast from an empty folder that has met a peer from its past has no such excuse. | The holders may be dead, or a liar and a member that is alone with its batch. The later command must then be delivered. |
| Among liars, a member that is still `recovering`, or behind a slower or longer link, may miss a share with no new fault | A liar could feign either, and stop the origin. |
| A liar's broadcast may be a `delivery` twice after a restore, unless all other correct members had it before, in the newest epoch | It could as well send the command again. |
| In a pair, a name whose key lies may be `missed` in that key's epochs | Its partner is the only witness. The liar could as well sign a share and delete it. A retired key's batch was excused too, [until that was mended](streams-retiring.md). |
| The last member of a site that is down may have its own slots stall, and hold up a closing. Health must name it, and it must still get all that the others have. | It is no placement of the model, and the plan may send that origin's votes only through its site. |

These are choices of the design, which [the list of choices](../../docs/internals/controller-choices.md) or the manual states.

| Excuse | The other choice |
|---|---|
| Versions may be reversed by a copy that runs beside another, where n ≤ 3f, if a member of that epoch is gone or has lost its folder since | Rank by all members, so that any start beside one crash needs `attest`. |
| A new member without `--first-start` may need `attest` while some open epoch has no strong set | Take its word, and so let an emptied member vote twice. |
| Under `uniform` without liars, a delivery binds nobody if an image has replaced its folder, and the origin's folder is absent too | Keep every restarted member `recovering` while a peer has an open slot. |
| What only a removed member has delivered binds nobody, if all members knew of its closing by then | None, if nobody is left who can tell it. |
| A removed member's broadcast may be `unconfirmed` if its stream was not ranked when it was removed | Hold the closing open until the operator attests. |
| A waiting broadcast may be `refused` if the other lane has overtaken it, and a change, a rival stream or a blank folder may have ended that stream | Give it a new counter, and so let it outrank a later one. |
| The range of a `missed` may be open to its stream's end. Whatever in it no share has followed is still due. | Wait for the next batch, which may be lost. |
| A new broadcast may be `replayed` if either process runs beside a copy, or the origin's key lies | Remember several processes of each peer. |
| Among liars, a new broadcast may be `replayed` if an honest set had it before it first met the reader's process | Believe the origin, so that a liar can have an old command carried out again. |
| An alarm may take over a second to reach a member that is still a fault, or in a group whose relays may lie. It may take two where a member's `inline_bytes` is below the origin's | The member is a fault, and a relay can cut a connection at any time. For the last, the origin could push every body. |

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

`mutants.py` takes clauses out of the real machine, one at a time, and names the written case that then fails. A crash does not count.

## A second reader, and when a fault ends

[The review](streams-review.md) listed where the judge's code forgave more than its arguments. Someone who had written neither the machine nor
the judge narrowed each, mostly by asking the wire what had really happened. Eight planted violations in `test_judge.py` pass the first judge and fail this one.
Crashes beside liars went from 4% of the seeds to 20%, and sites may now be half down. Liars also hand true votes back late, links fall silent in
one direction, and a blow may kill the few members that hold a recent broadcast.

The narrower allowances found almost nothing. What did was ending a fault at `up`, and not at the next rest. The machine's `up` then failed in
nine ways, and most of them lost a confirmed broadcast. Seeds found the easy ones. The rest came from writing [the model](streams-model.md) of `up`, and
have cases in `cases/recovering.py`.

| Hole | Faults | Found by |
|---|---|---|
| An image showed all members as `up` before it had fetched what its partner showed | An image, then a crash | 1 seed in 400 |
| A new device said `up` while it cast no votes in an open epoch | A new device, then a crash | Seeds |
| **The group split.** The only witness of a lost vote ended its instance after the other peers had answered, and before it did. | One liar, one empty folder | Writing the model |
| An origin that was cut off confirmed on a lost folder's count, after that member was `up` | An empty folder, then two crashes | Writing the model |
| Under `uniform`, a lost folder's vote decided a slot, or its delivery was lost, after that member was `up` | An empty folder, then crashes | The model |
| An emptied member was `up` without a batch of an earlier epoch, or because its only source was cut off | An empty folder, then a crash | The model, and reading |
| A closing unseated the one peer that had relied on the lost folder | An empty folder, then a crash | The model |
| After `attest`, the silent liar handed a vote back, and one member delivered alone | One liar, an empty folder, then a crash | Reading a mend |
| With an old `group.json`, vacant seats made an emptied member seem new before any peer had answered | An empty folder | 1 seed in 10,000 |
| Confirmed commands came reversed in four more ways, since one *after* could not name both the folder's last batch and the highest delivered | A lost folder | Seeds |
| A removed member that restarted never counted as started, so an emptied one could not send | An empty folder, a crash | Seeds |
| An origin gave up a ranked stream that an earlier open epoch could not rank again | An empty folder, a crash | Seeds |
| One member called all healthy peers `recovering`, over a count that only it had | One crash | Seeds |
| An alarm waited for a heartbeat where members had unequal windows | None | Seeds |
| A member repeated listings for ever, on a dead peer's word | One crash | The idle check |

Wrong guesses of this reading:

- I proposed that blankness should end with a quorum's answers under crash faults. Ten lines of the model's design later, that lost a confirmed broadcast.
- I proposed handing votes back in every model. Without `uniform` or liars that only made a member a fault for ever, over a slot that had died with its origin.
- For `uniform` I first asked only that the member hold the open slots again. The model showed that they must be decided.
- Several failures were the simulator's. It handed out new files without telling the machine, renewed keys that had never reached a disk, and forgot that a replaced device could still run.

## The sweeps

A seed costs 0.3 CPU seconds, and its story changes with the machine and the simulator. Each mend of the machine began a new range.

| Machine | First seed | Seeds | Failed | Of those, the machine's |
|---|---|---|---|---|
| As it was first written, with the first judge | 20000 and 100000 | 8,000 | 6 | 3: a lying source stayed first, a skipped stream stuck its lane, and a new device hid a name's past |
| 551d7cc1, with the first judge | 200000 | 6,300 | 15 | At least 2. Most were open ranges of `missed`, or newcomers that needed `attest`. |
| Before `up` was mended | 310000 | 16,000 | 78 | Over half |
| Seven versions while it was mended | 330000 | About 47,000 | About 50 | About a third |
| f4416489 | 1000000 | 29,000 | 8 | 4. A new device that was started with `--first-start` was `up` without a confirmed batch, and an alarm without its body took over a second. |
| 963fc614 | 2000000 and 3000000 | 30,000 | 7 | 1. Nobody took a removed member's mark, so nobody could skip the slot that it had skipped. |
| 8971119f | 4000000 | 39,000 | 7 | 2. A liar that claimed to serve a slot held up its skipping for ever, and a new member that was soon removed could not vote. |
| 0b736189 | 5000000 and 6000000 | 53,000 and 8,000 | 4 | 2, which are described below. One is mended |

**The 100,000 seeds have not passed on one version of the machine.** The failures that were not the machine's each led to a row of the tables above, or to a
mend of the simulator. From f4416489 on, each of those passed once the judge was mended.

Three seeds of the last range are in `test_seeds.py`. All are mended, and [the third was the machine's after all](streams-sweeps.md).

| Seed | What happens | Whose it is |
|---|---|---|
| 5048788 | An image delivers its own new broadcast before a confirmed one that a connected peer shows. A renewal has just left no quorum that shows the epoch as open, so no count is believed, and nothing waits. | The machine's. Waiting needs no trust. The list of limits allows the reversal, and the judge does not. |
| 5052349 | After a change to a pair, a member never gets its partner's broadcasts. It asks a removed liar of the open earlier epoch for the bodies, again and again. | The machine's. `Pulling._ask` kept its last source if the entered epoch had no liars, even after a failure. |
| 6006136 | An origin goes back to a copy with a slot under way, and stays blank because a peer is dead. The slot waits until `attest`, which health asks for. | The judge's, which demands `accepted` of an origin that is still a fault. |

On 7839876b, a sweep from 7000000 was stopped after about 98,000 seeds. Five failed. [They have since been traced](streams-sweeps.md).

| Seeds | What the judge says |
|---|---|
| 7042497 | A broadcast is `unconfirmed` for no reason |
| 7045749, 7090311 | A new broadcast comes as `replayed` |
| 7065826 | A member stays `recovering` |
| 7072408 | Broadcasts of two folders come in the wrong order |

One earlier failure is only worded away. A member that had run beside a copy of itself was `up`, and then abstained after its key was renewed, because a peer handed it the
copy's vote. The promises now say that it must be restarted first. The machine could instead take dated votes on every connection.

A pair whose partner lies failed 70 of 600 seeds (`--group lying-pair`), and [has since been mended](streams-pairs.md). The plain sweeps leave it out, so that their seeds keep their stories, and `--upheaval` draws it.

## Not simulated

The migration and its archive, rival certificates, a full disk, damaged rows, real signatures and the runtime's sockets are left to other
tests. The router is modelled, not run: a relayed connection takes the fewest relays, and a lying relay cuts it. Filters lose votes and
offers on a live connection, which is harsher than TCP, and the connection is then made again. No seed sends enough to test speed.
