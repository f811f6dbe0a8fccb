# Looking for a rule that makes every count of `missed` exact

[The fourth reading](../testing/fourth-reading-of-the-controller.md) left two expected failures: a count that omits a fork which one member delivered, and a false count in seed 80098408.
Both come from taking the size of other branches on the peers' word, so we looked for a rule that needs no such word. There is none for a bounded disk, and [the argument](#the-argument) is below. The machine is unchanged.

## What we tried

We built four variants. Each ran that seed and the 125 cases of `test_exact_outcomes.py` and `test_sleepers.py`.

| Variant | The omitted fork | Seed 80098408 | Price |
|---|---|---|---|
| Count only from signed headers, and believe nobody | Fails | Passes | Seven cases that demand a fork's count fail |
| State only what a member has counted itself | Fails | Fails | When four of a fork's five witnesses are replaced in turn, the last two new members account for 100 of 101 broadcasts |
| Pass a count on only under the certificate in which it was heard | Fails | Fails | The same |
| Believe any one member | Passes | Fails | One other case fails, and a liar could invent a count in any lane |

We had guessed that the seed failed only because a member passed a false count on. But the judge stops at its first finding. Once the count is kept back, it finds that the member which believed it lacks one broadcast and was told of 64.
So the seed demands that a member disbelieve an honest set, and seven scripted cases demand that it believe one. We ran both situations on the real machine, with a true fork and with three liars beside a correct origin. The member reported 88 and then 1 in each.

No scripted case in those two files had noticed the price of the second and third variants. One does now. Another checks that two liars among seven cannot cause a false count, and that a false count from three costs no broadcast.

## What we did not build

| Option | Why not |
|---|---|
| Mark each event as exact or as a least value | A member that skips can never rule out a fork, so no count would be exact. A count from peers is not even a least value |
| Prove a branch with the headers that rule 9 bounds | Those are heads. A head proves that a batch was signed, but not that it is off the skipped branch. That takes the other header at its place, which may have been pruned long before |
| Keep two conflicting headers when a member happens to see both, and then believe it alone | It would cure the scripted case and not the kind. After one lost folder, a liar could invent counts for a correct origin |
| Keep every header | Counts could be exact, with about 6 GB a year at one batch a second |
| Have each header sign a Merkle root of its ancestors, so that a member can prove from their hashes what was at a place | This is the cheapest way that we see to do without the peers' word. The hashes could no longer be keyed, so they would need 32 bytes to resist a search for collisions. It changes the header and the folder, still grows without end, and proves nothing after closing |

## A second reading, and the side that we chose

A reader who had written none of this found the argument valid, but narrower than we had claimed. It forces a runtime to give up one of its two properties, and ours had neither.
It also needs an epoch with too many liars and under one bit of disk for each broadcast, while the omitted fork has one liar of four and no closing. So it does not excuse that case.

The false count was also worse than we knew. Three liars among seven gave three members a count of 10^9 against a correct origin. It still reached a new member after four closings, when every member that had believed it was gone.

The second variant above had failed the seed for two reasons that we had not told apart. A count that was still waiting for its time was applied under the next certificate, which was a bug. And the judge blamed a member for believing an honest set
while its own epoch had too many liars, where nothing is promised. Now a member states only what it has counted itself, and drops a waiting count when the certificate changes. The judge excuses a further `missed` only at a member that lacks broadcasts and was then running such an epoch.

The price is the one in the table: new members do not count a liar's fork once too few of its witnesses remain. That test passed, and is now expected to fail. We took it because a liar's count is arbitrary anyway
(one liar signed 14 broadcasts and a total of 10^12), while the false count concerned a correct origin in a healthy epoch.

## The argument

It is about the machine with forks, whose rules it cites by number.

A member that skips takes the size of its own branch from the origin's signed totals, and the size of other branches from an honest set. Call its deliveries plus its counts of `missed`, for one origin, its *sum*.
Two properties are desirable once the current epoch is within its model:

- **Never too high.** If the origin is correct, the sum is at most the number of its broadcasts.
- **Never too low.** The sum reaches the number of different broadcasts that correct members have delivered.

A runtime that has both needs at least one bit of disk for each broadcast that a member has delivered. Take seven members, of which two may lie. They are an origin d, correct members a and b, and four liars, which an earlier epoch may have.
Fix all keys, clocks and random choices. For a string x of N bits, let R(x) be this run, in which everyone follows the rules and a is away. For each bit in turn, d broadcasts it, d and the four deliver it, and only then does b hear of it and deliver it.

Suppose that b's disk has fewer than 2^N states. Then two strings x and y leave it in the same state. Let p be the first position at which they differ.

1. In the first run, d is correct and R(x) takes place. The four copy their state just before b hears of bit p, and run those copies toward a. To a, only b and d are silent, which is within the model. So a must deliver bit p of x.
2. In the second run, d lies too, and R(y) takes place. Before bit p, b has said the same as in R(x). So the liars can make the same copies, and a again delivers bit p of x.

Now the operator changes the group to a, b and a new member c, which are all correct, and the others fall silent. The disks of a and b are the same in both runs, so c ends with the same sum.
The first run needs a sum of at most N. In the second, a and b have delivered N + 1 different broadcasts between them. One of the properties fails.

A hash of the history does not help, although it makes x and y hard to find. Whoever has b's disk, the keys and the first p - 1 bits can simulate a with a guess at bit p, and learn from c's sum whether the guess was right. That reads all N bits from the disk.

The short hashes let b know that a's batch is a fork, but they bear no signature, so b cannot prove it. A member that has skipped the place therefore cannot tell these two runs apart:

1. A lying origin signs a chain and a second batch for its first place. The peers have pruned the first batch. They show the second one's header, and say truthfully that it is a fork.
2. A correct origin signs only the chain. The same peers lie. They show the header of its first batch, and say that it is a fork.

In both, the member sees one signed header at that place, and nobody shows the headers that would link it to the later ones. If the member believes the peers, its sum is too high in the second run. If it does not, its sum is too low in the first.
Rule 5 believes honest sets, and only as far as some member says that it has counted the broadcasts itself. So peers can add to the count of a lane without forks only after an epoch with too many liars, and while a liar keeps that lie up.
The design thus keeps the first property and gives up the second. A count leaves a branch out if the origin's key has signed a fork, nobody still had both headers when it met the second, and too few of today's members have counted it. Some such cases could be counted if headers carried proofs of their ancestors.
A member that lacks such a branch still reports `missed` for that origin. A liar can also sign any totals that it likes, and the one `missed` of rule 9 estimates its count from the bytes of the forks.
