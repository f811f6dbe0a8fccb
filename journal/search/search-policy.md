# The search's policy

## The problem

The wait for a tight request starts from an untrained policy, and the whole search is a few thousand candidates. Whatever learns has to pay for
itself within a few generations of 512. [search-learning.md](search-learning.md) has the experiments behind the default; this compares it with the others, as of version 0.2.0.

## What I took from the field

I read abstracts and excerpts only.

- Vaz et al. (arXiv 2208.00525) learn reliable broadcast algorithms by reinforcement in about 12,000 episodes. At 1 to 2 ms
  for a check, that many would take us 20 s, so nearly all learning here has to come from [screens](search-screens.md).
- Wagner (arXiv 2104.14516) finds combinatorial constructions with the cross-entropy method. That became the second learned policy.
- Egolf and Tripakis (arXiv 2501.14585) generalise counterexamples and avoid enumerating equivalent candidates. Hence the
  attack library, and pruning before anything is compared.
- Mouret and Clune (MAP-Elites, arXiv 1504.04909) keep the best solution of each kind. That became the niches.

## The options

All four use the same rows, blind edits, sampler, screens and checker. The other three are in `benchmarks/alternatives/search_policies.py`.

| Policy | Learns | Uses counterexamples |
|---|---|---|
| **Default**: a bandit over edits and repairs, with niches and growth | Which edit suits which rule in which failure | Yes |
| Cross-entropy: mutate the 6 best, and refit the sampler to them | Which rules to draw | No |
| Annealing: sample until correct, then Metropolis among correct ones | Nothing | No |
| Sampling of well-connected rule sets | Nothing | No |

The baselines were tuned again on today's edits, over about 900 runs of annealing and 2,000 of cross-entropy. Their old constants were a quarter or more too slow.
Annealing is best when it is almost greedy.

Every table is in CPU seconds to an answer, on a busy machine, on requests that no constant was fitted on. Brackets count the runs stopped at 5 s, which
enter the mean as 5 s and so flatter their policy. Tight requests, 30 seeds:

| request | default | cross-entropy | annealing | sampling |
|---|---|---|---|---|
| n=9 `byzantine:1` 24 | 0.019 | 0.013 | 0.033 | 0.010 |
| n=14 `byzantine:1` 39 | 0.019 | 0.014 | 0.058 | 0.015 |
| n=11 `byzantine:2` 90 | 0.046 | 0.081 | 0.352 | 0.397 |
| n=13 `byzantine:2` 102 | 0.062 | 0.074 | 0.348 | 0.481 |
| n=15 `byzantine:2` 114 | 0.055 | 0.076 | 0.288 | 3.789 (16) |
| n=13 `crash:1` 24 | 0.011 | 0.016 | 0.098 | 0.006 |
| n=11 `crash:2` 30 | 0.020 | 0.278 | 2.028 | 0.308 |
| n=13 `crash:2` 36 | 0.035 | 0.292 | 1.807 (2) | 0.322 |
| n=10 `crash:3` 36 | 0.020 | 0.376 | 2.063 (1) | 0.340 |
| n=14 `crash:3` 52 | 0.034 | 0.301 | 2.408 (5) | 0.359 |
| mean | 0.032 | 0.152 | 0.948 (8) | 0.603 (16) |
| median | 0.018 | 0.063 | 0.256 | 0.150 |
| p90 | 0.068 | 0.454 | 3.439 | 1.133 |
| p99 | 0.321 | 1.074 | >5 | >5 |

Hard requests, 20 seeds:

| request | default | cross-entropy | annealing | sampling |
|---|---|---|---|---|
| n=13 `byzantine:2` 86 | 0.074 | 0.342 | 0.963 | 5.000 (20) |
| n=13 `byzantine:3` 158 | 0.118 | 0.327 | 2.498 (5) | 5.000 (20) |
| n=15 `byzantine:1,crash:1` 71 | 0.653 | 5.000 (20) | 5.000 (20) | 5.000 (20) |
| n=13 `byzantine:2,crash:1,uniform` 140 | 0.270 | 0.818 | 4.334 (15) | 5.000 (20) |
| n=13 `crash:2,uniform` 44 | 0.226 | 2.391 (3) | 4.307 (14) | 5.000 (20) |
| n=11 `crash:3,uniform` 57 | 0.379 | 4.187 (14) | 4.688 (18) | 5.000 (20) |
| n=13 `crash:3 byzantine:2` 126 | 0.811 | 3.556 (9) | 5.000 (20) | 5.000 (20) |
| n=13 `crash:2 byzantine:1` 57 | 0.080 | 4.471 (17) | 5.000 (20) | 5.000 (20) |
| mean | 0.326 | 2.636 (63) | 3.974 (112) | 5.000 (160) |
| median | 0.143 | 2.289 | >5 | >5 |
| p90 | 0.696 | >5 | >5 | >5 |
| p99 | 3.516 | >5 | >5 | >5 |

The default takes a thirtieth of annealing's time on the tight requests and at most a twelfth on the hard ones. The aim was a fifth. It is met on 8 of the 10 tight
requests: on `byzantine:1` the lead is only 1.7 and 3 times, and on `byzantine:2` it is 5 to 8. **Unlearned sampling beats the default on `byzantine:1` and `crash:1`**, and cross-entropy does on `byzantine:1`.

## What each part is worth

"No traces" takes away the policy's view of the counterexample, the repairs and the library of the checker's attacks. "No learning" keeps them, at their fixed odds.
Tight requests, 100 seeds:

| request | default | no learning | no traces | neither | no keys | no growth |
|---|---|---|---|---|---|---|
| n=9 `byzantine:1` 24 | 0.014 | 0.014 | 0.024 | 0.024 | 0.014 | 0.015 |
| n=14 `byzantine:1` 39 | 0.014 | 0.015 | 0.024 | 0.029 | 0.015 | 0.018 |
| n=11 `byzantine:2` 90 | 0.047 | 0.056 | 0.154 | 0.209 | 0.050 | 0.035 |
| n=13 `byzantine:2` 102 | 0.044 | 0.064 | 0.169 | 0.231 | 0.046 | 0.032 |
| n=15 `byzantine:2` 114 | 0.045 | 0.057 | 0.133 | 0.228 | 0.046 | 0.038 |
| n=13 `crash:1` 24 | 0.010 | 0.010 | 0.014 | 0.014 | 0.010 | 0.010 |
| n=11 `crash:2` 30 | 0.026 | 0.036 | 0.113 | 0.101 | 0.025 | 0.013 |
| n=13 `crash:2` 36 | 0.026 | 0.026 | 0.189 | 0.122 | 0.026 | 0.014 |
| n=10 `crash:3` 36 | 0.024 | 0.040 | 0.130 | 0.182 | 0.026 | 0.016 |
| n=14 `crash:3` 52 | 0.035 | 0.039 | 0.203 (1) | 0.224 | 0.033 | 0.018 |
| mean | 0.029 | 0.035 | 0.115 (1) | 0.136 | 0.029 | 0.021 |
| median | 0.016 | 0.016 | 0.048 | 0.047 | 0.016 | 0.016 |
| p90 | 0.055 | 0.070 | 0.230 | 0.346 | 0.060 | 0.036 |
| p99 | 0.206 | 0.288 | 1.230 | 1.138 | 0.195 | 0.109 |

Hard requests, 30 seeds:

| request | default | no learning | no traces | neither | no growth |
|---|---|---|---|---|---|
| n=13 `byzantine:2` 86 | 0.124 | 0.102 | 0.242 | 0.809 | 0.041 |
| n=13 `byzantine:3` 158 | 0.111 | 0.293 | 0.967 | 1.848 (3) | 0.149 |
| n=15 `byzantine:1,crash:1` 71 | 0.723 | 0.616 | 1.482 (3) | 1.553 (2) | 4.905 (29) |
| n=13 `byzantine:2,crash:1,uniform` 140 | 0.227 | 0.478 | 1.404 | 2.230 (5) | 0.380 |
| n=13 `crash:2,uniform` 44 | 0.215 | 0.150 | 0.182 | 0.139 | 1.687 (3) |
| n=11 `crash:3,uniform` 57 | 0.426 | 0.357 | 0.329 | 0.395 | 3.275 (8) |
| n=13 `crash:3 byzantine:2` 126 | 0.514 | 0.853 (1) | 2.404 (8) | 2.402 (5) | 1.157 (1) |
| n=13 `crash:2 byzantine:1` 57 | 0.087 | 0.095 | 0.260 | 0.378 | 2.138 (4) |
| mean | 0.303 | 0.368 (1) | 0.909 (11) | 1.219 (15) | 1.716 (45) |
| median | 0.138 | 0.157 | 0.448 | 0.673 | 0.761 |
| p90 | 0.741 | 1.009 | 2.644 | 3.247 | >5 |
| p99 | 2.295 | 2.564 | >5 | >5 | >5 |

Screens, on tight requests, with 20 seeds and stopped at 3 s:

| request | default | no probes | no screens |
|---|---|---|---|
| n=9 `byzantine:1` 24 | 0.011 | 0.040 | 0.222 |
| n=14 `byzantine:1` 39 | 0.015 | 0.042 | 0.386 |
| n=11 `byzantine:2` 90 | 0.032 | 0.822 | 2.473 (14) |
| n=13 `byzantine:2` 102 | 0.035 | 0.579 | 2.829 (18) |
| n=15 `byzantine:2` 114 | 0.035 | 0.490 | 3.000 (20) |
| n=13 `crash:1` 24 | 0.009 | 0.020 | 0.158 |
| n=11 `crash:2` 30 | 0.022 | 0.123 | 0.555 |
| n=13 `crash:2` 36 | 0.032 | 0.105 | 0.688 (1) |
| n=10 `crash:3` 36 | 0.018 | 0.103 | 0.742 |
| n=14 `crash:3` 52 | 0.035 | 0.217 | 0.807 (1) |
| mean | 0.024 | 0.254 | 1.186 (54) |
| median | 0.015 | 0.081 | 0.574 |
| p90 | 0.046 | 0.633 | >3 |
| p99 | 0.175 | 2.390 | >3 |

Plainly: **counterexamples are worth 3 to 4 times, and learning within a first request only 1.2.** In the first release they were worth nothing and 1.7 times. Aiming the repairs made the search
about six times as fast on such requests (0.19 to 0.03, with new edits and counts too), and what it aims them by is what the bandit used to have to learn. I wanted a larger share for learning and did not get it.
Keys do not shorten the wait, since few candidates reach the checker.

## What the ledger is worth

Four ledgers had each served the tight requests at n=7 and 12 and the hard models at n=10, for 2 CPU seconds a request. "Of other faults" leaves out the request's own
fault model, "edits only" ignores what was learned of rules, and "texts" are the protocols found at those sizes. Hard requests, 60 seeds:

| request | no learning | empty ledger | weights | of other faults | edits only | no saved traces | weights and texts |
|---|---|---|---|---|---|---|---|
| n=13 `byzantine:2` 86 | 0.121 | 0.105 | 0.091 | 0.100 | 0.099 | 0.107 | 0.048 |
| n=13 `byzantine:3` 158 | 0.175 | 0.117 | 0.060 | 0.059 | 0.054 | 0.058 | 0.053 |
| n=15 `byzantine:1,crash:1` 71 | 0.676 | 0.550 | 0.462 | 0.745 (1) | 0.570 | 0.549 | 0.017 |
| n=13 `byzantine:2,crash:1,uniform` 140 | 0.551 | 0.231 | 0.121 | 0.119 | 0.091 | 0.158 | 0.068 |
| n=13 `crash:2,uniform` 44 | 0.179 | 0.199 | 0.154 | 0.188 | 0.167 | 0.132 | 0.016 |
| n=11 `crash:3,uniform` 57 | 0.397 | 0.469 | 0.328 | 0.324 | 0.313 | 0.297 | 0.016 |
| n=13 `crash:3 byzantine:2` 126 | 0.624 | 0.499 | 0.295 | 0.296 | 0.258 | 0.312 (1) | 0.045 |
| n=13 `crash:2 byzantine:1` 57 | 0.101 | 0.074 | 0.069 | 0.076 | 0.070 | 0.061 | 0.019 |
| mean | 0.353 | 0.280 | 0.198 | 0.238 (1) | 0.203 | 0.209 (1) | 0.035 |
| median | 0.177 | 0.135 | 0.085 | 0.089 | 0.082 | 0.077 | 0.030 |
| p90 | 0.907 | 0.649 | 0.494 | 0.491 | 0.451 | 0.507 | 0.065 |
| p99 | 2.313 | 2.305 | 1.650 | 2.557 | 2.234 | 2.824 | 0.112 |

On the tight requests (150 seeds) every column lies between 0.022 and 0.027: they take about five generations, and there is little left to save.

My first run had only the tight requests in its ledgers, and 24 seeds. It showed no gain on the hard requests: 0.293 with weights, 0.280 without. I added the hard models at n=10 after seeing that.
Since the last repairs, easy requests end too soon to teach much. The same weights had been worth 2.3 to 2.9 times on the tuning requests before them.

The protocols themselves carry more than the weights: eight times on the hard requests.

## How the first release got its search

The figures in this section and the next are from a busy machine, and differences under a third are noise.

1. **One pool of the six cheapest parents** fell into the same committee on nearly every `crash` descent (27 messages at n=8,
   where a ring takes 21). With niches, n=8 `crash:2` went from 0.4 to 1.0 s down to 0.15 to 0.26 s.
2. **Niches by steps were squatted.** A committee whose origin first sends to itself is one step slower at no cost, and held the
   niche that a real extra layer needed. Adding the lowest delivery count took n=9 `crash:3,uniform` at 50 from 13 of 20 runs answered in 4 s to 19.
3. **Some descents go for the fewest steps.** That finds rings (n=16 `crash:3`: 0.56 s to 0.32 s) and costs Byzantine requests a fifth to two fifths.
4. **A sampler that learns from weak evidence collapses.** Fitted to everything that passed validity, with no edits, it took
   2.3 s to a first correct candidate at n=7, against 0.4 s when fitted only to those that nearly passed.

Tried with no gain: rewards for near misses, random tastes for niches, deeper repairs, seven roles, more kinds of role split,
longer and greedier descents, and batches of 1,024. No neural policy was built: a table already gets only about six
rewards a generation.

## Checks that nobody waits for

The screens are so nearly exact that an answer needs only a few exhaustive checks. A fifth of the time goes to
checking other children of the descent. About one in ten of those fails, which evicts a wrong parent and feeds the library and the learner, but it
does not shorten the first wait: with no such checks, n=7 `byzantine:2` took 0.38 s against 0.46 s. It is the price of the verdict rate.

Checking the newest children made workers repeat each other, 6% to 45% among 20 that shared nothing, because all meet the
same short candidates: for `byzantine:1`, 90% of checks with 3 rules were repeats, and 1% with 8. So the longest go first. Replaying 30 workers' keys for
one request, the repeats after the first two seconds are 1% to 2% if every key reaches every worker within half a second, and 5% to 10% if only keys seen twice do.
A cap on the rate of checks cut the repeats by a third and the verdicts by about half, and was dropped.
