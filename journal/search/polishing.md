# Polishing by annealing over the lines

## The problem

The first tidying (`tidying-protocols.md`) brought 15 of 23 records to two thirds of their lines in 30 s, and the product's own answers hardly gained from it. A profile
showed why. We had blamed the oracle, but three quarters of the time went to restating the protocol from truth tables, at 2.7 ms for each guess. It also gave up
on any node with over 16 inputs, as the finds for three liars can have, so those were never shortened at all.

## Options

| Option | Why, or why not |
|---|---|
| The search's native walk, with a price on terms | A million moves a second, but it sees gates and not lines. Shared lines and split counts, which make most of the length, are invisible to it. |
| The search's screens as the oracle | They need the net, which a text from the ledger does not have. |
| **Edit the lines themselves, and ask the checker's kernel** | Kept. With the sweep a placement takes 20 to 100 µs, and the placements that defeated the last edits defeat most of the next. It makes 1,000 to 8,000 edits a second for two liars, and 200 to 1,000 for three. |

## What each part gained

Total lines of 24 finds after 0.3 s and 1 s, from 1,247. One run each, on a busy machine, so differences under 2% are noise.

| Variant | 0.3 s | 1 s |
|---|---|---|
| A descent on any gain, and then annealing | 1,113 | 983 |
| The descent takes only edits that save a line | 1,101 | 944 |
| It takes the best of 40 edits | 1,102 | 965 |
| And making one role the twin of another is tried four times as often | 1,063 | 939 |

Twins matter most. Many finds are a regular protocol in disguise, and fall from 25 or 45 lines to 11 or 16 in a few steps.

| Tried and dropped | Result |
|---|---|
| Restating first | 5% fewer lines at once, and none after 1 s. It never changed a cost in 87 finds, and took 5 to 54 ms of each. On the prototype's records it was worth 6% after 8 s. It was 327 lines. |
| Checking all placements only after every sixth edit | No gain, because a fifth of the edits that pass the first placements fail a later one. |
| Counting steps incrementally, since they are a third of the time | 15% quicker on finds, and twice as slow on rings and votes. |
| Heats from 0.2 to 0.5, and other weights for tests | No difference in 8 s. |

Annealing leaves noise: a test may come to count a node that sends nothing. A last pass takes such names out wherever that costs no line.

## Results

In 60 s each, 22 of the 23 records of over 20 lines reach two thirds of their lines, and at least 18 do in 8 s. `n8-76-at-2` falls from 73 lines to 18, and to 12 in 100 s.
`n8-40-at-7` stayed at 31 of 45 in every run from 3 s to 100.

On 17 held-out finds, rounds of 0.3, 1 and 8 s took 741 lines to 591, 501 and 399. The shorter texts are quicker to prove: 0.42 s in the checker against 0.68, and 1.25 s in the re-checker
against 2.2. Two of the 17 got slower.

The plain-words account gives one sentence for each line, or one for all the triggers of an action, so it shrinks with the file.

Polishing takes longer than a request can spare, so it is a job of its own, which nobody waits for. What stays long is a count over two types, which takes a line for each
way to split it. The language could say that in one line, but it is a contract that other tools implement.
