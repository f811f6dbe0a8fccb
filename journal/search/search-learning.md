# Making counterexamples and verdicts pay

[search-policy.md](search-policy.md) compares the finished policies. This is how the default got there.

All figures are CPU milliseconds to a first answer on a busy machine: the geometric mean, over 8 to 14 tuning requests, of the
mean of 20 to 60 seeds. Differences under a tenth are noise. The search changed under these experiments, so only figures within one
table or sentence compare.

## The problem

In the first release, switching off traces cost nothing, learning was worth 1.7 times, and a ledger's weights 1.3 times. The profile of that release:

| Request | Total | Climb | Descent | Optional checks | Generations |
|---|---|---|---|---|---|
| n=7 `byzantine:2` 66 | 118 | 86 | 13 | 14 | 39 |
| n=16 `byzantine:2` 120 | 96 | 36 | 37 | 17 | 31 |
| n=16 `crash:3` 60 | 224 | 29 | 136 | 44 | 46 |
| n=10 `byzantine:1,crash:1` 60 | 225 | 52 | 117 | 44 | 56 |
| n=9 `crash:3,uniform` 50 | 1,153 | 72 | 817 | 230 | 246 |

Against liars the time goes to the first correct candidate, and against crashes to descents that end in the wrong family.
To find the most that the policy could give, I trained its table on 25 runs of the very request: 121, against 263 untrained and 396 with no learning.
So even a perfect table was worth only 3.3 times. The policy *saw* the counterexample, but every edit that it could choose drew its details blindly.

## Counterexamples: let them write the edit

Egolf and Tripakis (arXiv 2501.14585; I read the abstract and the start of the introduction) use counterexamples to rule candidates out. Our screens already
reject one in microseconds, so ruling out saves little. What is scarce is a good next candidate. The screens now report how far each rule fell short, at which
role, and what that role had heard, and the [repairs](../../docs/figures.md) read that.

| Step | Before | After |
|---|---|---|
| Fit a count; fall back on what was heard | 323 | 225 |
| The same, once the sampler had better counts and the edits had grown from 57 to 79 | 282 | 233 |
| Wait for confirmation, and offer each repair only where it answers the run | 237 with no traces | 104 |
| Aim "pass it on" at the rules that faults fired (rings alone: about three times) | 102 | 67 to 72 |

The second row was a surprise: blind edits written for other reasons had taken over most of the gain. The last two came from reading a trained table, in which half of
the climb's wins against totality were "insert a message" or "pass it on". Both have a plain reason in the counterexample, so they are now aimed by it, with four fixed odds from 3 to 20 that were tuned.
**That is knowledge moved from learning into the design.** The search became about four times as fast, and learning had far less left to find: see
[the comparison](search-policy.md). I had seen the held-out tight requests before each of the two steps. No constant was fitted on them, but they told me where to look.

Waiting for confirmation alone slowed the two-step `relay` records (n=16 120@2: 875 to 2,053). Passing on won that back (1,044), and took eight record budgets from 1,251 to 774.

Repairs that gained nothing: widening a ring or a role by the gap, and an earlier form of passing on that always went to everyone and had no better odds than a blind edit.

**Repairing inside the native screen**, up to three times for each failure, gave 206 to 155 at first and three times on rings. On the later search it gave 233 to 217 with counts
alone, and 345 when it could add rules, or 337 with a learned table of its own. It was dropped.

## Verdicts: credit the way to an answer

The first learner credited the last edit of every verified candidate. Nearly all of those are optional checks of long, dear children, so it learned how to bloat.
Each candidate now carries a trail of the choices by which its ancestors made progress. Before the last two repairs, and trained on 12 other requests for 2.4 s each:

| The ledger teaches | Time |
|---|---|
| Nothing | 241 |
| Every gain that the screens saw (36,000 in all) | 164 |
| Only the trails of verified answers (566 choices) | **130** |
| Both | 152 |

A few hundred choices with hindsight beat all the local rewards, because a local saving often leads into a dead end. One answer with liars and one without gave 204 to 162, four
of each 124, and 40 answers to `byzantine:1` gave 108 on requests that were all harder.

- **The denominator travels with the answer.** Its note holds a sample of all choices tried. Had every verdict carried one, a long hopeless search would bury the credits under its tries.
- **Sharper is not always better.** Raising the ledger's odds to the power 1.5 gave 70 after one round of requests and 59 after six; the power 3 gave 111 and 63.
- **It does not collapse.** After six rounds of training on its own output, eight record budgets took 1,019 against 1,668 untrained. One, n=7 56@3, got worse: no run in 14 met it within 5 s.
- **Rules.** Fitting the sampler to answers gave 110 to 80, and then nothing once the untrained sampler had better counts (3,400 runs). Later it did slight harm, 27 to 29, because polishing
  made an answer's counts absolute. Measured from the nearest anchor it gave 29 to 24 on the tuning requests. Carrying rules between fault models gained little (129 to 121) and was deleted.
  This part is the only reader of the checker's saved traces, and their blame has never measured as more than noise.

## Learning within a first request: what failed

A climb sees one or two gains a generation, among hundreds of choices, and is over in 20 generations. And a search that is still running has only failures to learn from: its leaders are in the wrong family, or it would have ended.

| Idea | Without | With |
|---|---|---|
| A dense first stage: learn which edits give a new, cheaper, living child | 206 | 218 |
| Also describe a passing rule by its sets and counts | 218 | 223 |
| Reward a repair for surviving more placements | 189 | 202 |
| A critic that chooses which near misses to repair | 202 | 218 |
| One table for climb and descent | 202 | 220 |
| Repeat the parent's last edit | 222 | 220 |
| Few families of edits a generation, to save numpy's overhead | 259 | 318 |
| Warm up on one fault in a small group, then use its trails | 208 | 309 |
| Fit the sampler to candidates that nearly pass (as released; deleted) | 213 | 208 |
| Hindsight from the search's own climbs and leaders (790 runs, relative) | 0.97 | 1.03 |
| Learn from children over the cost ceiling too (5,000 runs, relative) | 1.02 | 0.98 |
| Weigh a saving by its size (as released; deleted; 5,200 runs, relative) | 0.92 | 1.04 |

The critic was my best guess. Logs showed the best repairs succeeding five to ten times as often as the mean, and near misses that saved over 60% almost never mended. But 512 children of a few parents
nearly exhaust their neighbours, so choosing better among them adds little. Learning over the ceiling looked like a sixth in a run of 30 seeds and vanished in a larger one. After that I drew all
constants at random for each run and compared their means, which measures a dozen at once to about 3%.
