# A false pass, and why the re-check left clingo

## The problem

The differential run found one protocol in 210,000 that [the answer-set re-checker](recheck-answer-sets.md) passed and
that violates totality (it is in `tests/recheck/test_cycles.py`). The checker failed it, so the product did not call it
verified, but the second opinion was wrong. The same run found 12 protocols at n of 14 to 16 that took over 60 s
(`testbed/data/votes-with-next.jsonl`), where the release decides 11 within 5 s.

All times are CPU times on a heavily loaded 32-core machine. Most are single runs, which vary by a third.

## The cause is the solver's

The same program had a solution under `--eq=0`, and CaDiCaL found one in its exported CNF. Deleting rules and literals
for as long as clingo 5.8.3 (clasp 3.4.2) disagreed with itself left this, given through its backend with
`--trans-ext=no`, where `1 {...}` is a count rule:

```
{a}.   b :- 1 {a; x}.   c :- 1 {a; d}.   e :- not a.   g :- not x.   d :- 1 {not a; e; c}.   :- not b.   :- not d.
```

`{a, b, c, d, g}` is an answer set, and clingo says that there is none. The equivalence preprocessor finds that `e` is
`not a` and merges the two inside a count. The answer is right with one pass of it (`--eq=1`), and wrong with two. We
did not trace the fault to a line. `--trans-ext=no`, chosen to keep the time limit, is what exposed it: by default,
small counts are first rewritten as plain rules.

To see which features are affected, we compared the number of answer sets with brute force, on random programs of up to
13 atoms. Each cell is the programs with too few answer sets, and with too many.

| Programs | Count | As shipped | `--eq=1` | `--eq=0 --sat-prepro=no` | clingo's defaults |
|---|---|---|---|---|---|
| Counts and cycles | 389,921 | **47**, 432 | **8**, 239 | 0, 62 | 0, 0 |
| Counts, no cycles | 194,666 | **15**, 195 | 0, 0 | 0, 0 | 0, 0 |
| Cycles, no counts | 195,914 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |

So the fault lies with native counts, and needs no cycle: `steps`, whose program has none, was exposed too. Our first
guess, that the dead rule and the cycle were essential, was wrong. With both preprocessors off no solution was lost, but
counts in cycles still gave answer sets that do not exist. Those would only make a re-check inconclusive, as each solution
is played. They are still wrong answers in exactly the feature that we took clingo for. The defaults look clean only
because these counts are small enough to be rewritten.

## How often

`testbed/cyclic.py` makes small protocols rich in cycles, dead rules, relays and self-sends. Against the lazy encoding,
the unfixed code gave **69 false passes in 38,000**, all under crashes alone, where near misses had shown 1 in 210,000.
(A walk's cases are related, so they come in clusters.) With the preprocessors off it gave none. The CNF of that time
had a solution for all 69 and for the first protocol, so `run-sat.sh` was never affected: it does not use clingo.

## The options

| Design | Slowest record | The 12 votes | What a pass rests on |
|---|---|---|---|
| clingo as shipped | 0.24 s | over 60 s | known to lose solutions |
| Preprocessors off (a stopgap for a quarter of an hour) | 0.24 s | 7 tried: none within 30,000 conflicts | counts in cycles, known to be faulty the other way |
| The same, with counts rewritten as plain rules | 0.57 s | not tried | no fault found, but the rewriting cannot be interrupted and once took 19 GB |
| The exported CNF, with a total order | 2 to 5 s | too large | CaDiCaL |
| The release's lazy encoding | 33 s | 11 within 5 s | CaDiCaL |
| **The logic program in CaDiCaL, with circles forbidden as they turn up** | 1.2 s | all within 2 s | CaDiCaL |

The last one keeps the program and its dominance arguments, and trusts only a SAT solver at a pinned version, with its
simplification between calls off. Its one added constraint, `Program.forbid_circle`, is true of every solution for any set of
atoms, so the code that picks circles cannot cause a false pass. A test compares it with brute force on random programs.

**This gives up the target of 0.25 s on every record.** Eight of the 36 checks of the records take 0.3 to 1.2 s. The
search's own records take under 0.05 s, as they did with clingo. Handing only the hard cases to clingo would have
brought them to about 0.3 s, by estimate. We did not, as it would leave the hardest passes, which small random tests
reach least, to the part with known faults, and would put two engines in trusted code.

## What each change gains

| Change | Effect |
|---|---|
| Forbid every smallest circle of an assignment, not the release's whole unplayed set and then unrolling | slowest record from 33 s to about 2 s, together with the smaller program |
| Circles of whole families: all the sends with one type and trigger | the 12 votes from undecided at 4 s to 0.1 to 1.7 s; Bracha at n=32 from 1.3 s to 0.1 s |
| Family circles only if a family has three sends or more | slowest record from 2.8 s to about 1.6 s |
| No simplification, rephasing or stable mode in the solver | the 12 votes from 13 s to 7 s in all |

The timeouts had two causes. clingo learns one circle for each set of nodes, and with `next` there is no symmetry to cut
those down. And the program merged a node's `send` and `relay` of one type into one fact, so the circle "no relay comes
first" could not be stated. Families are therefore made of each rule's own gates, while the facts stay merged: one fact
for each rule made the hard records two to three times slower.

## What did not help

- Unrolling rounds after eight circles, as the release does, took the slowest record past 5 s and did not decide the votes.
- Families of tests, not of sends, decided none of the votes in 3 s. We think that some node nearly always passes a test
  rightly, and so spoils the family.
- Dropping small families from a family circle left one vote undecided at 10 s.
- Stating each type's circle in advance, other orders of shrinking, and twenty other solver settings were within the noise or slower.
  The hard records need about 100 calls, and about half of their time is Python's.

## How it was checked, and what it costs

On the final code, the differential run has no disagreement in 210,000 cases, of which both sides decided 201,395 with n
of 4 to 16. The dense hunt has no difference in 225,000 protocols, which include the 38,000 above, or in 9,000 of their CNFs.

Two near misses at n=13 under `byzantine:2,crash:1` now pass that run's limit of 60 s, which clingo met. They are
verified in 75 and 109 s. On 758 fresh passes with one role a node, the median rose from 58 to 166 ms and the p99 from
0.32 to 1.9 s, so the target of 1 s there is missed too. Finding circles during the solver's propagation, in native code,
is the likely way to win that back.

That guess was tried, and [a branch and bound](recheck-branch-and-bound.md) did better.
