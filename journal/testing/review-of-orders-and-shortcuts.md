# A review of the checker's new orders, the shortcuts for speed, and changed tests

The checker got new orders of questions, and requests on networks got several shortcuts. This review asked whether any of them changes an answer, and whether the tests that changed with them are as strict as before.
It was done apart from the work that it reviews, and covers 532142cd to f1880cab.

## The checker

Every change is a choice of order. The second pass of `pick_questions` is as it was, and a lane with no question still makes the sweep give up, so no ranking of wires can close a lane.

Near misses were made by editing one rule at a time, going on from each edit that stayed verified. The checker ran alone, and the re-checker judged the same text. Plans were also checked with each sweep forced. No two verdicts disagreed.

| Starts | Both verified | Both failed | Checker over 20 s | Counted as uneven | Chose the new sweep |
|---|---|---|---|---|---|
| Committees' plans, one or two liars, 10 to 12 nodes | 3,423 | 3,192 | 0 | 4,337 | 16 |
| Committees' plans: three or four liars, or two with a crash or a site; 11 to 15 nodes | 398 | 355 | 5 | 627 | 300 |
| Finds for four and five liars, 16 to 24 nodes | 238 | 362 | 6 | 0 | 0 |

Light fault models seldom choose the new sweep, so a run must force it or use dense faults to test it. Five liars were tried only under a threshold model.
For 26 verified cases, six of them with the new sweep, `states` was the same in one process and with two and three shards.

## The shortcuts

None gave a false verdict or bound, or a disputed plan. Three faults were found, and each is fixed and has a test.

| Fault | Cause | Fix |
|---|---|---|
| A repeated question kept a plan at 1,411, and the same file with one more blank line got 332 | An answer was noted as drawing on all that the atlas held at its end, though it was priced at its start. Only new threshold protocols were allowed for, and not disputes or other tariffs' plans | An answer is not noted if any of the three came while it was open. In a busy family, the first repeat is therefore priced again |
| The first of those requests was also dearer than a covering protocol | Pricing gives only the cheapest start, and that one was then disputed | An open request is priced again in each generation |
| A request's lower bound was 24 or 36, depending on what the process had been asked before | Bounds were shared by shape, which left out a term's units. The theorems for thresholds read those. Both bounds were true, but a budget below the stated one was not refused | The shape includes the units |

Vetting in processes calls the same function as before. Proofs that are put off under a backlog, or run on a thread, still reach an answer only through the ledger's admission. Live runs did not change. These were read, and not tested further.

## The dossier

A dossier of 52 kB was edited at every byte, by a flipped bit, a deletion and an insertion, and `read_page` refused all 157,140 copies. The command refused 44 more, with parts dropped, repeated, swapped or taken from an older dossier
under the same key, or with text before or after the page. The seal covers the visible page. Nothing compares that page with the JSON, so whoever holds the key can sign a page that says more than the check does.

## Changed tests

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `SparseWorld.rest` takes the rest of a site down in runs without rounds | Yes. In both seeds two of a site's three were dead, which is no placement, and the third's broadcast was demanded | Yes, within the model. It changed 6 of 1,183 fresh runs. See below |
| The simulator's judge, on answers, confirmations and counts of forks | It was too lenient | It is stricter |
| `cancel` in `test_tasks.py` goes through a standby | It bypassed the code that failed | It is stricter |
| The test of a stale word after a dispute gives its request a budget | Yes, since an exact repeat now closes before the dispute | Yes |
| `test_slow_proofs.py` lost the two cases of a default request with an unchecked find | No. The product changed | **No.** Such a find may now be left out after 0.5 to 10 s of proving. New tests demand that it is named, and saved later |
| A day of training saves under a gigabyte | No | The limit is tighter, but is on stored bytes, and the test no longer goes through the referee |
| The learner's failed sync | It did not know of the second file | Yes, for the checkpoint. No sync of the policy's file is made to fail |
| `chaos` steers, takes notes and disputes a lesson | No | Yes, and its load is heavier. Its draws of requests on networks have shifted |
| The walks' test turns committees off | It no longer isolated the walks | Yes |
| The differential test of thresholds alternates the two sweeps | No | Each sweep gets half of the cases. The other tests try both |
| The threshold dials turn from the first round, and a test of notes takes more steps | No. The product changed | They are no fault tests. An untrained search keeps the tuned constants only while it takes no notes |
| The recorder accepts a 409 for a cancel | Yes. The ledger refused such a cancel before | Yes. It demands a request that could be waiting |
| The recorder waits for live runs while their queue shrinks | Yes. It cancelled runs after 40 s and then missed them, though no time is promised | It still demands every run, but no longer limits their total time |
| The recorder takes a worker that is `drained` or only `draining` for idle | For `drained`, yes. For `draining`, no | **No.** That word alone means a shard that no task owns. One was kept for a minute, and that fault is not fixed |

Stopping the last member of a site could hide harm that it does while it runs. So the two seeds and those six were also run with that member left up, and only its own claims waived, along with the check of who is shown as up. All eight passed.
The two seeds also pass the old demands with rounds on.

No other assertion, limit, load or seed was loosened, beyond what [the review of operations](operations-review.md) and [the fourth reading of the controller](fourth-reading-of-the-controller.md) list.
