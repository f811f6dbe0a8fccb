# An exhaustive model of the stream rules

## The problem

Drafts of the stream rules passed thousands of seeded runs while written cases showed lost and split broadcasts in them. Nobody had tried
the rule by which a new key takes its name's seat. So the rules had to hold in every interleaving for small groups, and to fail without
each clause. The models are in `testbed/streams/model`, and share no code with the machine.

| Command | What it does |
|---|---|
| `pytest tests/controller/streams/test_model.py` | Searches the 36 quick cases (402,000 states, about 80 CPU seconds), and replays every failing run |
| `python -m testbed.streams.model long` | Searches the 22 long cases (6.0 million states) |
| `python -m testbed.streams.model failures` | Finds a new run for each clause whose run in `failures.json` no longer fails |

## Three models, and what each hides

| Model | Covers | Hides |
|---|---|---|
| `delivery.py`, with `member.py` | Rules 3 to 6, 8 and 9, and rule 7's receipts. One stream of up to three slots, up to two changes, and deaths, liars and empty or old folders. Keys are renewed, gone or stolen. | Other streams, and so *after* and the wait for lower streams. Ranking. Rival batches: a false offer stands for them. Blank folders. |
| `votes.py` | Rule 4 among liars. One slot, two batches, and one member that forgets. | Changes and stable counts. Which peers list the member's own stream is counted, not searched. |
| `order.py` | Rule 1's versions and rule 7's ranking. Two folders of one name, with one broadcast each. | Delivery, marks, and a third folder. |

None has the second lane, placements, listing and its pace, pulling, byte quotas, readers, `replayed`, health, the migration, or an origin
that slows down for its partner. A share is one batch. The protocols are Bracha's and two kinds of relaying, not those that the search
finds. Every epoch of a case has the same fault model. A status that a dead peer left behind can allow a step, but never blocks one.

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

All 46 clauses in `cases.py` have a run that breaks a promise without them. Three more clauses have none. Skipping below an honest set's
marks, not a quorum's, held for two slots among four. Random walks found no failure for draining without marks. The bound of a skip by an
honest set's count matters only across streams, so the model cannot show it.

## What the contract must leave out

These fail with every rule in place. `LIMITS` in `cases.py` has the first three.

- **A removed key is dangerous until every folder and group file knows of its closing.** The group file that begins an epoch cannot carry
  that epoch's closing. Under `crash:1`, an emptied member with that file and the stolen key are a quorum of the old epoch. No rule can tell
  this from an epoch that is still open, in which the member must take that key's word.
- **With crashes beside liars, a closing can need force.** The member that followed a liar and a dying origin owes a slot that never becomes
  stable. It cannot drop the debt, since a confirmed batch with slow holders looks the same.
- **If n ≤ 3f, a second running copy can reverse confirmed broadcasts,** beside a lost folder or a gone key.
- **A member that has lost its folder is a fault until it has back all that it had,** its knowledge of closings included, and until it has
  voted again or passed every slot in which it had voted. That holds for a correct origin's slots too, since the origin may die next. My
  first model ended the fault as soon as the counts were level, and reported stalls that were really two faults.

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
| Pair, three slots, a lost folder | 186,209 |
| Pair, two slots, the origin removed | 295,693 |
| Pair, a change, an old folder | 56,270 |
| Pair, two changes | 709,568 |
| Three, two slots, a lost folder | 187,629 |
| Three, uniform, two slots, a lost folder | 671,961 |
| Three, uniform, a member replaced | 95,737 |
| Three, the origin removed, a lost folder | 358,253 |
| Three, two keys renewed, two slots | 1,010,669 |
| Three, a forced closing and a change | 355,965 |
| Four, two keys renewed, a lying origin | 443,919 |
| Four, an old folder | 27,057 |
| Four, a peer renewed, a lying peer | 77,536 |
| Four, a lying peer's key replaced | 135,013 |
| Four, a lying origin's key replaced | 102,797 |
| Four, two slots, a lying origin | 29,226 |
| Four, two slots, a lying peer | 88,045 |
| Four, the origin removed, a lying peer | 159,902 |
| Four, two changes, a lying origin | 693,649 |
| Votes of seven, a lost folder | 170,109 |
| Votes of seven, two liars, a key renewed | 27,266 |
| Order of seven, two lost folders | 128,554 |
