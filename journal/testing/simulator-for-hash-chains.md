# A simulator and a judge for the controller on hash chains

The old simulator passed hundreds of thousands of seeds on a machine with 28 open bugs. Its judge had grown beside that machine, read its private state, and
excused what the machine could not do. A run took 170 to 470 ms, so no build ever had 100,000 seeds of each kind. The new judge was written from the design's promises
before the new machine existed, and imports nothing of the controller.

## Choices

| Question | Chosen | The other option, and why it lost |
|---|---|---|
| What the judge reads | A record of plain data: programs' events, signed headers, and votes and vouches on the wire | The machines' state. A judge that shares their bookkeeping shares their mistakes. Programs' events alone cannot say whether a `missed` was allowed, since that depends on places and windows |
| What a liar is | A puppet that knows all that crosses any link, and mirrors a peer's votes and vouches to chosen peers | Two real machines with one key. They fork well, but cannot vouch for what they lack, and cost as much as two members |
| Signatures | A keyed hash | Ed25519 takes 25 µs to sign and 84 to check. The runtime's tests use the real thing |
| Rounds | Off in 70% of the runs in which no folder is lost | With rule 11 on, a round repairs almost any fault of rules 2 to 6 after ten seconds, and the run passes |
| Which faults a seed has | A random few kinds, and in 30% of seeds a set that belongs together | All kinds in every seed. The sets were added after 30,000 seeds, and the next 15,000 found three new bugs |
| Limits | Shares of 1 to 4 KiB, and each quota tiny in 30% of seeds | Real sizes, which no short run reaches |
| How a mutant is planted | A piece of one method's source is replaced, and the method's code swapped | A patched function for each, as before, which took 597 lines |
| What catches a mutant in CI | A scripted scenario | A pinned seed. Its story changes with every change of the machine |

A run takes about 75 ms on a busy machine.

## What it found in the first machine

The machine passed 299 of its first 300 seeds, so the number of seeds says little by itself. The scripted ports of the old tests found as much as the seeds did.

| Kind | Fault | Found by |
|---|---|---|
| Split set | A delivery that was still fetching outlived its epoch, so the handover did not name its batch | 1 seed in 6,000 |
| Split set | A tip at an old place needed a signed header that nobody asked for | 1 in 40,000 |
| Silent loss | Members never believed a closed epoch that too few held, that the others had skipped, or that too many liars had added to | 2 in 6,000 |
| Second `delivery` | An origin that had lost its folder too made old lines look new. This was a fault of rule 12 itself, and took two fixes | 2 in 4,000 |
| Second `delivery` | A replay gave out positions that the same old copy accepted later | 3 in 6,000 |
| False `missed` | Liars vouched for a hash that nobody had signed; a new member handed over the first batch of a closed chain; a liar named a batch whose hash was dropped; a batch was pruned in the commit that delivered it | 1 in 2,000 or so |
| Unbounded disk | Heads in rounds that never were, and heads that had lost their slot, did not count as forks | Scripts |
| A correct peer convicted | A late answer with only headers was taken for a body | 1 in 20,000 |
| Busy loop | Three ways in which a lane woke itself for ever | 1 in 3,000, then 1 in 40,000 |
| Wrong health | `behind` for ever, for what only a dead peer had, or one that had given the lane up | 1 in 450 |
| Delay | An origin that is a quorum dropped its instance before it had sent its votes. Slow links starved, and files were sent twice | Scripts |

## Each change of the judge after a failure

| Seed then | The judge was wrong to | Why, and what it asks now |
|---|---|---|
| 919 | date an event by the last read, while a first start still held its reader back | The event had been logged before the removal. It now dates only from a read that the member has let through |
| 993 | count the origin's `Hello` as its word on what is new | The rule changed. It now counts `CaughtUp`, and no earlier than the end of the reader's start. A `replayed` in between is allowed |
| 993, 4443 | allow a second `delivery` only from a liar | The documents now state the same limit for an origin that has lost its folder too. Both exceptions now end if a correct peer showed the batch in the first two seconds, which is stricter for liars |
| 8203 | allow a pair a liar | The design runs a pair as `crash:1`, so a liar there is one too many |
| 439, 4816 | owe a confirmed line after every holder had been removed | The promise needs one correct holder to stay. After a rest, the line is owed as any correct member's delivery |
| 617 | count only the heads' windows as a flood | A member must keep all of a branch that is not old. It now counts whatever is not on every branch |
| 8394 | demand that closing is final while a later epoch has too many liars | They are an honest set there |
| 17024 | ignore a liar's vote whose inline batch had a false signature | A member that holds the batch need not check it again, and the vote is the liar's to cast |
| 15031, 18846 | demand `confirmed` for a line that a restored origin had accepted at an old place, and then reported as `missed` | The design lists that loss. Nothing else excuses a line without `confirmed` |
| 125571 | know only the epochs that a member was in at a commit | It can pass through one within a commit, and confirm there. Any certificate from the batch's to the member's now counts |
| 32226, 37230 | hold against health what an earlier start had delivered in the same instant | It now goes by the start, not the time |

The runs changed four times after a failure.

- A link that has stalled for ten seconds is now closed, as the runtime closes it; before, a peer behind one stayed `up` (11690).
- One site's origins ran a committee that is not total when the origin crashes beside a faulty voter, which showed only with rounds off (2835). The protocols of that design and of the hubs are the only ones here that no test proves.
- After a closing the runs keep an honest set of members that have the history, as `keys` demands. Without that, 8 of 25,000 seeds fail: in the two that were read, a new member
  silently lacks a closed batch that only its origin still names, until that origin broadcasts again.
- At the repair, a link is reset if it has more than ten seconds queued, whose frames' times the simulator had already fixed (41267).

A second reader then found the judge too lenient in three places. It excused an origin's order for ever after one lost folder, which hid a wrong order; it now checks
every pair of lines that one folder accepted. It called a correct origin flooded after one dead head and four shares of traffic; it now leaves out the highest branch. And it
checks no count where a lane has forked, which hid a silent lack of a fork's lines. That gap is still there, and only scripted scenarios cover it.

## Scenarios that were corrected

These were written before the machine existed, and failed for a reason of their own. None had passed before.

| Scenario | What was wrong |
|---|---|
| Most of `test_catching_up` | The lagging member had a small history itself, unlike in the old tests |
| Several that need a `delivery` | A program that had handled nothing gave no position, where it should give 0 |
| `a_skip_keeps_the_order` | It stopped the origin before the origin had accepted the lines that it counted |
| `votes_for_which_there_was_no_room` | Its five seconds were a guess. It now only needs no round, and the old test is ported beside it with its own 0.2 seconds |
| `the_first_lines_of_new_members` | The reader had no position, unlike in the old scripts |
| `a_member_that_is_a_certificate_ahead` | It crashed three of seven |
| `a_member_that_cannot_fetch`, `members_and_links` | They had the old design's times. [The table of ports](../controller/ported-scenarios.md) lists both |
| `batches_behind_a_hole` | Its liar never sent again what members had no room for |
| `what_one_member_alone_decided` | It waited long enough for a round, and then demanded none. It now runs with rounds off |
| `a_member_that_cannot_fetch`, again | It stalled the links, which are now closed after ten seconds. It slows them instead |
| `test_bounds` | It measured while two bounded caches were still filling |

The mutants showed that two more passed without reaching their situation: a new member bridged a cut, or a restored voter never heard a quorum. They now assert the way there.

## Mutants

Each of the model's 28 is caught by a scenario in CI. The first 600 seeds caught 19. With the sets of faults, 3,000 seeds caught six more.
They still miss `parent-only-vouched`, `prune-early` and `voters-never-ask`, so seeds alone are weak on what only a crasher has delivered.

`prune-early` breaks no promise in the real machine, because a member's vouch spreads the batch that made the others old. Its scenario asserts rule 6 itself.
`close-early` split the set until the machine began to report such a batch as `missed`, which a closed epoch allows. Its scenario asserts that all get the line.
`parent-only-vouched` needs a crasher that decides alone, which none of the proven protocols here allows, so its scenario adds such a rule for the member that crashes.

## What is not simulated

Sockets, the handshake, SQLite, the share of the processor, several readers at once, a new key on an old folder, and converted folders.
Memory and disk are judged only in scripted floods, since no seeded run comes near a bound.
