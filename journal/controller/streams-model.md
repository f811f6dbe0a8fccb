# An exhaustive model of the stream rules

## The problem

Drafts of the stream rules passed thousands of seeded runs while written cases showed lost and split broadcasts in them. Nobody had tried
the rule by which a new key takes its name's seat. So the rules had to hold in every interleaving for small groups, and to fail without
each clause. The models are in `testbed/streams/model`, and share no code with the machine.

| Command | What it does |
|---|---|
| `pytest tests/controller/streams/test_model.py` | Searches the 39 quick cases (645,000 states, about 95 CPU seconds), and replays every failing run |
| `python -m testbed.streams.model long` | Searches the 32 long cases (15 million states, about an hour of CPU and up to 3 GB each) |
| `python -m testbed.streams.model failures` | Finds a new run for each clause whose run in `failures.json` no longer fails |

## Five models, and what each hides

| Model | Covers | Hides |
|---|---|---|
| `delivery.py`, with `member.py` and `recovering.py` | Rules 3 to 6, 8 and 9, rule 7's receipts, and `up`. One stream of up to three slots, up to two changes, and deaths, liars and one empty or old folder. Keys are renewed, gone or stolen. | Other streams. Ranking. Rival batches: a false offer stands for them. A new key on a new device is a fault until the closing, though without liars the machine says `up` sooner. |
| `recall.py` | Rule 4's premise: an emptied member is handed its vote or kept out of the slot. Stable counts, the life of instances, peers that answer one by one, a name that seems new, and votes that a liar keeps back. | The protocol: any peer may pass the slot at any time. Changes. |
| `votes.py` | What follows from that premise in Bracha's protocol. One slot, two batches, one member that forgets, and a crash once it is `up`. | Changes. All peers answer at once. |
| `following.py` | Listing, *after*, pulling and the wait for lower streams, over three streams of one name, with an empty or old folder. | The protocol, which is reduced to what its proof says. Changes. The lost folder is a fault throughout. |
| `order.py` | Rule 1's versions and rule 7's ranking. Two folders of one name, with one broadcast each. | Delivery, marks, and a third folder. |

The models are not composed, so a hole that needs *after* and a change, for instance, is left to the seeds. None has the second lane, placements, the pace of
listing, the choice of a source, byte quotas, readers, `replayed`, `attest`, a thief that takes a signed slot, a folder that lacks the latest certificate, the migration,
or an origin that slows down for its partner. A share is one batch. The protocols are Bracha's and two kinds of relaying, not those that the search
finds. Every epoch of a case has the same fault model. A status that a dead peer left behind can allow a step. At rest it can also keep a member from voting.

Progress is checked wherever no correct member has anything left to do. Every such step raises a counter, so each fair run ends in such a
state. The promises must then hold, though liars have fallen silent and the dead have said their last.

## What it found

Each hole has a run in `failures.json` under the name given. Most were first seen while the model was being written, and it then confirmed
both the hole and the mend.

| Hole | Mend, and its name |
|---|---|
| A new key on an empty folder cannot check the old key's tags. It gets no votes back, and votes twice in one seat. | *A seat's vote passes only with its folder.* |
| The first text let a new key owe only what is stable. A pair lost a confirmed batch over two changes. | *A new key owes its seat's batches,* and the *closing awaits new keys.* |
| An old key and its successor counted as two. | *A seat counts once.* |
| A renewed key counted as gone for ranking, while its device still served an old image of the origin. Confirmed broadcasts were reversed. | *A renewed seat is not gone.* |
| An echo is lost, the ready that follows it is handed back, and the member echoes the rival batch. | *A vote handed back binds its voter to one batch.* Silence in that slot holds too, but stalls a correct origin's slot. |
| One peer hears a vote. The voter is emptied, and a quorum without that peer shows its name as new. | *Vote once a quorum lists an own stream,* and *only a strong set shows a name as new.* |
| With crashes beside liars, a liar and a dying origin are an honest set. One member followed them and delivered alone. | *Followers wait for a quorum.* |
| In a pair, a member deleted by its partner's mark before it had saved that mark. The partner lost its folder, and could neither fetch nor skip. | *Delete below its own mark.* |
| The only witness of a vote ends its instance between two peers' answers, and the emptied member votes for the rival. | *Reach each peer's stable count.* With it, only images need the longer life of instances. |
| An unheard origin confirms on a lost folder's count. | *Up once all peers have answered.* |
| A removed peer drains on that count, and the closing ends the wait for it. | *All answer anew after a closing.* |
| Under `uniform`, the lost folder had delivered in a slot that is still open. | *Up once its peers' open slots have ended.* |

All 64 clauses in `cases.py` have a run that breaks a promise without them. Three more clauses have none here. Skipping below an honest set's
marks, not a quorum's, held for two slots among four. Random walks found no failure for draining without marks, which a written case now shows on the machine.
The bound of a skip by an honest set's count matters only with marks across streams, which no model has.

## What the contract must leave out

These fail with every rule in place. `LIMITS` in `cases.py` has a run for each.

- **A removed key is dangerous until every folder and group file knows of its closing.** The group file that begins an epoch cannot carry
  that epoch's closing. Under `crash:1`, an emptied member with that file and the stolen key are a quorum of the old epoch. No rule can tell
  this from an epoch that is still open, in which the member must take that key's word.
- **With crashes beside liars, a closing can need force.** The member that followed a liar and a dying origin owes a slot that never becomes
  stable. It cannot drop the debt, since a confirmed batch with slow holders looks the same. [Loose slots](streams-sweeps.md) have since ended this, and the model has both of their clauses.
- **If n ≤ 3f, a second running copy can reverse confirmed broadcasts,** beside a lost folder or a gone key.
- **An image can vote twice,** unless its witness answers before it votes, and before the slot moves on.
- **Under `uniform`, what a folder delivered in an open slot can be lost** if an image then replaces it, and another member dies. [A later clause](streams-last-holes.md) has ended this.
- **With crashes beside liars, an empty folder's ordinary broadcast can overtake a confirmed one,** if the liar denies it and one holder is slow.
- **A removed member can deliver on a lost folder's count after its closing.** One more crash then loses that batch, which was never confirmed.

## When a fault ends

The first model counted a member as a fault until it had back all that it had ever had. That was sound, but nobody can observe it, so it proved nothing
about health. `recovering.py` now computes `up` from what the member can know, as the machine does. Each peer answers once, and from then on has
forgotten the lost folder's statuses. Every failure of the machine's `up` that the table above lists came from this change.

It needed one exception to hearing late. If any peer may act on a lost folder's votes at any time, it can use a vote that it has not handed back, and the model
reports holes that do not exist. So the search first chooses whose folder is at risk, and notes each peer that takes a step for which it needs that member's votes.
That makes the cases with a lost folder from 5 to 25 times as large, and three of them moved to the long list.

## Making it small enough

I kept no network: a member may act on anything that a peer has ever said, and a liar has said everything. That was not enough. These
changes were made together, and took a renewal of two keys among three from 91,103 states to 3,625:

- A death is no step. Each state is judged once for each set of members that may be dead in it.
- An origin confirms as soon as it can, which only adds to what is promised.
- A member that has offered a batch is taken to have voted for it.
- What a member does without hearing anyone is part of the step before it.

The first model of order let peers list, count and report in separate steps, and did not finish one change among three in 25 seconds. With
one step for all three it has 23,422 states.

Spin would search far more states a second. I chose Python, at about 5,000, for its readable runs and for symmetry, and because Spin would
compile once for each clause. Runs too deep for a search, such as the 25 steps that need *stable counts*, came from weighted random walks.

| Long case | States |
|---|---|
| Pair, three slots, a lost folder | 1,422,097 |
| Pair, two slots, the origin removed | 295,693 |
| Pair, a change, an old folder | 352,872 |
| Pair, two slots, an old folder | 36,779 |
| Pair, a member replaced, a lost folder | 264,381 |
| Four, a lost folder | 361,468 |
| Five, two crashes, a lost folder | 91,491 |
| Recall among seven, a lost folder | 229,610 |
| Recall among nine, two liars, a lost folder | 1,287,951 |
| Streams of three, a lost folder | 127,884 |
| Three streams of three, an old folder | 77,385 |
| Streams of four, a lost folder | 71,644 |
| Streams of five, a lost folder | 27,413 |
| Streams of six, a liar, an old folder | 1,686,263 |
| Pair, two changes | 709,568 |
| Three, two slots, a lost folder | 546,010 |
| Three, uniform, a member replaced | 95,737 |
| Three, the origin removed, a peer's folder lost | 2,636,903 |
| Three, two keys renewed, two slots | 1,010,669 |
| Three, a forced closing and a change | 355,965 |
| Four, two keys renewed, a lying origin | 443,919 |
| Four, an old folder | 1,291,825 |
| Four, a peer renewed, a lying peer | 77,536 |
| Four, a lying peer's key replaced | 135,013 |
| Four, a lying origin's key replaced | 102,797 |
| Four, two slots, a lying origin | 29,226 |
| Four, two slots, a lying peer | 88,045 |
| Four, the origin removed, a lying peer | 159,902 |
| Four, two changes, a lying origin | 693,649 |
| Votes of seven, a lost folder | 263,873 |
| Votes of seven, two liars, a key renewed | 36,314 |
| Order of seven, two lost folders | 128,554 |

All of them hold. Four cases outgrew the search once `up` was in the model. None failed in the states that were reached, which proves nothing.

| Case | Stopped at | What stands in for it |
|---|---|---|
| Three, two slots in the window, a lost folder | 4 million | A window of one slot |
| Three, the origin removed, any folder lost | 4 million | A staying peer's folder |
| Three, uniform, two slots, the origin's folder lost | 3 million | One slot. An earlier search of it found that the origin's lost vote could decide a slot, which has a written case. |
| Five, uniform, a peer's folder lost | 3 million | Three members, and a written case |
