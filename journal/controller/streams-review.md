# A second reading of the machine with streams

## The problem

Clean seeds have missed holes in every draft of the stream rules. So someone who wrote none of the machine read it, with its judge and its
lists of limits, and looked hardest at what the exhaustive model leaves out. The method was to follow each field that a Byzantine member
controls, and each fact that one rule deletes while another relies on it.

## Holes that a written case shows

The cases are in `tests/controller/streams/test_corner_cases.py`. Each but the last also passed with its trigger taken out.
"Mixed" is six members under `byzantine:1,crash:1`.

| Hole | Faults | Cause | Proposed mend |
|---|---|---|---|
| **Members deliver different batches in one slot** | Mixed: a liar, an empty folder, after a change | A closing deletes a member's only known stream, which was empty. Its next folder then seems new, and votes again. | Let a name seem new only while its first epoch is open |
| **A member never gets a confirmed broadcast of a correct origin** | One liar | Any piece extends a source's time, even the same unsigned one again and again. A Byzantine origin can push such pieces too. | Credit one answer's bytes, until the row moves |
| **One member delivers alone** | Mixed: a liar, an empty folder, and a crash after that member is `up` | The liar keeps a vote back and returns it late. That binds the member to a batch that has lost. | Take votes back only while the folder is recovering, or let a bound member pass on what an honest set has voted for |
| **A new key cannot send, not even alarms** | One stolen key | The thief splits the slot that the folder had just signed. The new key's first batch waits for that slot. | Under Byzantine faults, follow and owe only what is vouched for of an earlier key |
| A member that was away never gets some confirmed broadcasts on its present connections | One crash, and over 1,024 streams of a name. The case scales the limits down. | It drops a peer's listing for lack of room, and then lists the stream on the origin's word. The peer sees no reason to repeat its counts. | Show a stream again when the peer first lists it |
| An origin that kept running stops confirming | Mixed: a liar, a crash | A feigned blank folder makes it open a stream, which needs a strong set | Keep the old stream until the new one is ranked |
| One folder's broadcasts come reversed | A second copy | *After* names the copy's higher stream, and no longer an own batch that only the origin has delivered | An own batch is unfinished until it is stable |
| A restarted member is `recovering` for ever | Mixed: a liar, a dead origin | It waits for an honest set's count, which the liar shows and never offers | Wait for the count that is sure |
| Correct members send a new key a frame that is too long, for which it would ignore them | Two liars | One instance's votes are handed back in one frame, each with a stream of 9 kB | Check the frame's room for each vote |
| A new key's folder grows without bound | A stolen key, a liar | The old key's tags can be forged, and votes that are handed back have no window | Give them one |
| Memory grows to about 1 GB in a lane, by arithmetic | One liar | A cached body is charged 512 bytes, and keeps a forgotten stream of up to 30 kB alive | Clear the cache of a forgotten stream |
| A folder takes its own stream for another folder's | None | A closing deletes it, and a peer lists it again. That ends the trust in `--first-start`, and by reading can make batches `unconfirmed`. | Keep own streams |

Four of these cases have crashes beside liars, which only about 4% of seeds draw.

Most were mended at once, not always as proposed. These stayed open until [a later round of mends](streams-holes.md), which also took up the leads below:

- **The group still splits after a renewal, which must be mended before the switch.** The mend asks whether an epoch of the member's *key* has
  closed, but a renewed key inherits its folder's right to vote. `Opening._learn_past` must ask that of the *name*. With that one change the
  case passes, and I ran nothing else on it.
- **The thief still silences the new key,** until a forced closing. The rules now list that wait.
- **The lone delivery** needs only a plain restart of the member that was emptied. Votes are now taken back only in a peer's first status, and
  the liar need not end that.
- **The new key's folder still grows,** for the same reason.

This reading ran no seeds, on the machine or on its mends.

## The contract

The rules now state the first and the third of these.

- **"A fault until health shows it as `up`" is false for an old image.** Under `crash:1`, a and b confirm a broadcast. Then b goes back to an
  image and meets only c, and health shows it as `up`. When a dies the broadcast is lost, with one fault by that text. I ran this. No runtime
  can avoid it, since b looks like a member that restarted, so the text must say "until health shows every member as `up`".
- **The judge cannot see that.** It ends a fault only at a rest, when the network is mended and all promises hold. So its entry's "the next
  fault may follow at once" means after a rest, and not after `up`.
- **A closed epoch's model binds all its members,** not only removed keys, until every folder and group file knows of the closing.
  `World.allows` assumes this, and the promises do not say it.
- **"What waits" lacks two causes.** A peer's blank folder, real or feigned, makes a running origin wait for a strong set again, and can get its
  waiting broadcasts `refused`.

## The model's rule for who is still a fault

The rule counts a member until it has all that it ever had, and has cast again or passed every vote. It is sound as a premise, and too wide as
a contract, because nobody can observe it. A member cannot know of a vote that only a liar has had, so the liar decides when the fault ends.
The model therefore excuses the lone delivery above, in which health had long said `up`. The same holds for an old image. The model proves the
promises under its own rule, and nothing yet shows that `up` implies that rule. The model should get an `up` that is computed as the machine does it.

## What no runtime can avoid

These verdicts are argued, not run.

| Claim | Verdict |
|---|---|
| Some wait for `confirmed` after a start | Holds, for the order of confirmed broadcasts. It does not cover a wait that a peer's blank folder causes. |
| A removed key is dangerous until all know of its closing | Holds if one peer's word and a quorum are all that a member awaits. An empty folder could wait for all peers before it believes an earlier epoch, at a cost in time. So for empty folders it is a choice. |
| With crashes beside liars, a closing can need force | **Refuted as a law.** It comes from following offers of a slot that is not stable. If offers counted only with an honest set's stable counts, the protocol alone would finish other slots, and no such debt would arise. The price is slower catching up, and it needs a run of the model. |
| If n ≤ 3f, a second copy can reverse confirmed broadcasts | Holds while a strong set suffices. Ranking by all members would avoid it, and then every start beside one crash needs `attest`. So it is a trade. |
| A member that has lost its folder is a fault | Holds. When that ends is the trouble, as above. |

## The judge's allowances

| Allowance | Verdict |
|---|---|
| An old image may vote twice | Holds. |
| A gone key is a crash | Holds. |
| A run may wait for `attest` | Holds. But `_judge_verdicts` forgives any unranked wait of a name that has *ever* lost a folder, even in a process that has since confirmed. |
| An emptied member may stay `recovering` | Holds for a peer that has not answered. The code accepts any warning that names any absent or former member, so it forgives other causes too. |
| An unconfirmed broadcast may be lost if another folder has drained | Holds. |
| Force may lose what was not confirmed | Holds. `_is_promised` also forgives `accepted` broadcasts that every member had, and only their deliveries then bind the group. |
| A confirmed command may come after another folder's later one | Holds for alarms. For ordinary broadcasts under crash faults it is a choice: a receiver could wait for the statuses of a quorum, one of which has the command. |
| Versions may be reversed by a second copy | The code forgives it if any other member has ever lost a folder or is gone, however long ago. |
| A slower member may miss a share | Holds under liars. The code applies it to the whole run once any link has been slowed, whoever has missed the share. |
| `replayed` beside a second copy | A choice, as its entry says. |
| A liar's broadcast may be a `delivery` twice | Holds. |

The judge has allowances that its entry does not list:

- `_may_refuse` allows `refused` whenever the other lane has overtaken, whether or not a stream has ended.
- `_may_give_up` allows any `unconfirmed` of a name that has ever lost a folder.
- `_may_overtake` lets a folder's own broadcasts be reversed across epochs, if it was a fault. Promise 4 has no such exception.
- `missed` is never judged for a name that has lied, though promise 2 makes no such exception.
- Seeds never leave a site half down, because an origin there got stuck. That is fewer faults than the placement allows, and neither the
  promises nor "What waits" mention it.
- The bounds count rows on disk, with 400 and four a second for each liar. Nothing judges memory or traffic.

## Sentences of the rules that a newcomer cannot follow

| Where | Why |
|---|---|
| "each start of a member opens a new stream… so one number, its count, says all" | Batch, slot and count are not yet defined, and the step from "never twice" to "one number" is missing. |
| Terms | *Folder*, *batch*, *origin*, *rank*, *mark*, *instance*, *bundle*, *list* and *placement* are used and not defined there. *Vouch* is defined only through *count*, and the reverse. |
| "An honest set may be of any epoch, from the stream's on, that a quorum shows as open." | Which stream, and a quorum of which epoch? |
| "a member believes a count only up to its sender's stable count, in rules 6, 7 and 9" | It comes before those rules, with no reason. |
| "An empty one is spared both waits… a lasting set will do." | The two waits were not called waits, and "found in another place" does not say that a copy is meant. |
| "A new one makes the origin open another stream" | "One" may be a stream or a folder, and the purpose comes only in rule 4. |
| "That pause grows with the key's streams." | No pause has been named. |
| "Under other crash models, ordinary broadcasts wait for such a peer before its history would run out." | Whose history? It is the other members' that runs out. |
| "If its stream ends while it waits, and a later one has been signed in the other lane" | "One" reads as a stream, and means a broadcast. |
| "No folder votes before a quorum has listed a stream of its own" | "Its" reads as the quorum's. |
| "whatever it is sure to get of the name's lower streams. That is a lasting set's count, or…" | Three cases with no reason, and "lower" is not defined. |
| The table of rule 6 | "It waits for: every batch" reads as waiting for all batches. The column means "which batches wait". |
| "a slot from which it has vouched for a share" | It means that a share of later bytes has followed that slot. |
| "their marks have passed all that it had skipped or deleted. Of a closed epoch it owes only…" | The reader has not been told why marks are owed, or how a closed epoch can be owed. |
| "Changes. … What it delivers later, a new quorum has, and owes at the next change." | The subject changes twice. |
| "if a member has followed a Byzantine member and an origin that then died" | *Follow* is never defined. |

## Leads that have no case

- A liar can get a batch decided and give nobody its body. Each member then pulls for it until the epoch closes. Fifty such streams took one
  member's idle traffic from 1 to 411 bytes a second, which I measured. It grows with the liar's streams.
- `Pacing` charges an instance for its first candidate. A liar could show a tiny rival first, and have a large batch decided.
- `_may_skip` waits for lower rows up to `ahead`, which a liar and one lone count can set, though that count may never become deliverable.
- If a closing falls between a stream's `Listed` and its `Counts`, the receiver deletes the stream, and nothing sends it again on that connection.
- Urgent bodies have no flow control, and leave before counts and ordinary votes. A liar's large alarms could starve a slow link.
- A removed member waits for verdicts while enough peers are *connected*. A connected liar that lists nothing might keep it from draining.
  My one attempt did not show it.
- A lane's patience doubles for all sources when one is slow. At its greatest, a silent source gets 192 seconds, and one that trickles false
  pieces about half an hour.

## What held

By reading, no message leaves before its state is synced. One run with the largest counts, ranks and times from a liar raised no exception.
An emptied member's health was not `up` before it had fetched what its peers showed. On two small networks an empty folder and a renewal held, which
is all that I tried on placements. I did not read the archive, the migration or the runtime.
