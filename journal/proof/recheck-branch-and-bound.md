# A branch and bound in front of the re-check's SAT solver

## The problem

After [clingo was removed](recheck-lost-solutions.md), the re-check was the largest part of a request's p99 wait. The
slowest reference record took 1.1 s, the search's own records for two models up to 4.7 s, and its finds for three liars
1.3 s to over 6 s. Two near misses took 75 and 109 s.

All times are CPU times from single runs on a busy 32-core machine, so differences under a third mean little.

The profile of the worst record showed 570 solver calls, 591 circles and 6,000 conflicts, with 53% of the time in the
solver. So removing all of Python's time could give a factor of two, and we needed ten. The floor was far lower. That
protocol has about a dozen locks and eight placements with a lying origin, which makes some 30,000 choices, and the
closure of one choice takes about a microsecond on bit masks. The solver spent its time learning what a closure gives for
nothing: that sends do not justify each other.

## The options

The first two columns are the slowest of 36 checks of the reference records, and of the search's own records. The third
is the slowest of the search's finds for three or four faults. The rows with a prototype leave out `steps`.

| Design | Reference | Own | Finds | Why not |
|---|---|---|---|---|
| CaDiCaL, with circles forbidden between calls | 1.08 s | 4.65 s | over 6 s | |
| Our own conflict-driven solver in C, with native counts and circles found during propagation | 0.20 s | 0.62 s | 2.4 s | It would replace a proven solver, and it decided none of the 12 votes in 3 s. |
| An exact branch and bound over locks and over the faulty messages that each node takes | 0.48 s | 0.71 s | over 3 s | Many choices of messages lead to one final state. |
| **A branch and bound over steps, which only rules out, and then CaDiCaL** | **0.02 s** | **0.03 s** | **0.5 s** | |

The second row was the last entry's guess at the cure. It needed 10,000 to 50,000 conflicts on a find, at 35 µs each. Of
18 variations (when to look for circles, restarts, decay, totalizers, clause deletion), the best gained a quarter. These
protocols are tight and irregular, so a learned clause excludes little more than its own branch.

The third row settled safety in milliseconds, as there every message is taken and only locks are left to choose. For
totality it visited up to 2 million nodes. A send can happen with two liars' help now, or one liar's later, and each way was a
branch of its own.

The last row branches on whether a step is ever taken, so it meets each final state once. The help is no longer chosen.
It is bounded: help that would force a step known to be untaken cannot be had. That is a relaxation, as two steps of a
node may each assume other help, and the order of the two values at a relay is ignored. So it may only rule a placement
out. What it leaves open goes to the solver, and every failure is still a played run. At first it left a placement open
in 7 of 147 record checks. Branching on deliveries too, once all else is decided, closed them all, since a node that
is left out cannot have taken help that makes it deliver.

Neither losing prototype is kept, as neither wins on any input against the pair that shipped. The solver alone can
still be timed with `python -m benchmarks.check.recheck_latency --against solver`.

## What each change gains

The set is the ten slowest finds and four checks of records, in the kernel alone.

| Change | Total |
|---|---|
| Branch on the earliest derived step | 5.5 s |
| Branch on the step whose branches have lately ended at once, remembered across placements | 3.0 s |
| Stop at the first delivery and the first node left out; no new lower bound in the untaken branch; no search for help at a node with nothing untaken | 1.8 s |

Branching on the latest step, or on relays first, was 2 to 25 times slower. Eight other scores were worse or no better.
Preferring steps that are enabled now, and skipping the upper bound in the taken branch, each gained a tenth and were left out.
Twins make Bracha at n=32 take 700 branches and 10 ms, where the solver took 0.1 s.

## Why two methods

Earlier entries refused two engines in trusted code. The bounds cannot count, so they do not see that two quorums meet:
they decided none of the ten verified votes with `next` in 2 s, which the solver decides in 0.2 to 2 s. The solver
is 10 to 100 times slower on the search's finds. Engineers meet both kinds. The kernel is about 220 lines with no
learning, no preprocessing and no memory management, and the solver checks it placement by placement in the tests.

The placements are tried in a shuffled order, and after 30 ms their mean cost gives a forecast. The solver gets 30% of
what the forecast exceeds 0.6 s by, and keeps its state between turns. A plain share of 20% wasted 0.9 s on the slowest
find, and 10% lost 2 s on two near misses that the solver decides in 0.3 s.

## The solver's slow cases

| Case | Cause | Change | Before | After |
|---|---|---|---|---|
| Two near misses at n=13 | A family circle took in only families with a true gate, so 16 variants of one circle used up the allowance. | It takes every family with no derived gate. | 75 and 109 s | 1.2 s |
| Bracha at n=16 with ragged sets | Each node had its own trigger, so each family was one send. | Sends are also grouped by the types that they test. | 8 of 8 undecided at 8 s | at most 0.5 s |
| The exported proof for Bracha at n=31 | The total order on 31 sends was refuted one permutation at a time. | The CNF states each family's circle in advance. | none in 30 s | 0.6 s and 69 kB |

The coarse families alone lost on the near misses, so both groupings are used. Stating circles by rounds of the
failure-free run also cured the first case, but was slower. Our own corpus had no ragged votes. A benchmark
written for the checker showed them.

`steps` is now most of a record's re-check, at up to 50 ms. Playing all placements at once on Python's integers should
take a few ms, but it would be a second way to count in trusted code, so we left it.

## How it was checked

`benchmarks.check.recheck_bugs` plants 28 bugs that each lose violations. The first tests missed the second one that we tried,
so we ran each bug of the kernel against the right kernel on 80,000 protocols, and put the shortest protocol that shows it
in `testbed/data/rare-violations.jsonl`. The rarest showed in 41 of them. A further bug, asking for three nodes in a
violation, showed in none. The condition that it changed was always true, and is gone.

The differential run has no disagreement in 210,000 new cases. It found two other faults. The checker ended its process on
some protocols at n=16, which is mended. And one near miss that had taken 0.3 s was undecided after 150 s: grouping the
sends in two ways had halved the allowance of 16 family circles, and it needed 18. The allowance is now 64. It is still a
cliff, past which only the smallest circles are forbidden.

A review found that the build named the C on disk, so a stale module's passes would have carried a newer build's name. The
module now holds the hash of its own sources.
