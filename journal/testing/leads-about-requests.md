# What came of the leads about requests

Four rounds of testing on 0.6.0 left suspicions that came from reading the code. *Tested* means in the real scheduler and catalog with scripted workers, under tests/coordinator or tests/worker.

## Bugs, now fixed

| Lead | Record |
|---|---|
| A repeated proof turns an offered file into the search's own | [offered-file-is-learned](../bugs/offered-file-is-learned.md). Pricing did the same: [smaller bugs](../bugs/smaller-bugs-of-requests.md) |
| A shared live run can be cancelled while a later request waits | Tested in test_outcomes_last.py |
| An audit counts `undecided` twice | [audit-counts-undecided-twice](../bugs/audit-counts-undecided-twice.md) |
| A lost plan is searched for again only if the front is empty | [lost-plan-is-none-found](../bugs/lost-plan-is-none-found.md) |
| A job that was given up reads as done, and only one start is tried | [given-up-pricing-is-silent](../bugs/given-up-pricing-is-silent.md) |
| Pricing ignores the preference | [pricing-ignores-preference](../bugs/pricing-ignores-preference.md) |
| A withdrawn re-checker's audits still count. An offer fails for good if its build is withdrawn meanwhile. Pages have no bound in bytes. A batch waits for ever after an error in encoding | [Smaller bugs](../bugs/smaller-bugs-of-requests.md) |
| An offer's result outlasts its build | Tested in test_what_falls.py. It becomes `undecided`, and is not tried again unasked |
| Workers get a policy from before a withdrawal | [cut-off-learner-looks-current](../bugs/cut-off-learner-looks-current.md) |
| Notes of another `--policy` are learned | [notes-of-another-policy](../bugs/notes-of-another-policy.md) |
| The resource tracker writes to a coordinator's log | There is none any more: [semaphores-outlive-a-kill](../bugs/semaphores-outlive-a-kill.md) |

## Tested, and they hold

- A withdrawal while a timed request is `confirming` costs it no plan.
- A plan that is lost after a spent search bars no later search, under any preference.
- A group that was answered from an alike one keeps its plans under a new tariff, even once they have left the family's latest plans.
- Fifteen seeds of six questions get the same outcomes and costs through failovers, restarts, restores and scaled tariffs (test_same_outcomes.py). That test fails if lost finds are forgotten, if other tariffs are not priced, or if plans that await a new proof are passed over. Its first version missed two of those, because its proofs were too quick.
  Only one of its 271 strikes met a live run, so six seeds now aim at those. Seeds 12 to 114 found [one bug](../bugs/failover-loses-nearest-miss.md). In seed 93, `--first` gets a cheaper plan after a restore, which is allowed.
  Uneven changes of tariff have their own seeded test, with failovers and restores, in test_outcomes_last.py.
- Learners agree after kills with closed rounds: promise 7 of `chaos` needs five rounds.

## Tried on real processes

Each is a function of `journal/bugs/scripts/answers/leads.py` at 3b2959cd. None gave a wrong answer.

| Lead | What was done | Result |
|---|---|---|
| The ledger and the scheduler resize from different texts | Four winners were disputed in turn. Three sizes were asked for with `--time 0`, before and after both coordinators restarted | All 12 pairs were found at equal costs, and none held a disputed key |
| A dropped search saves over a newer record | 30 searches on a network were cancelled and asked again at once, while three replicas kept pausing | The total effort never fell, and each `none-found` had had its CPU time |
| `protocols_from` formats a missing bound | A file was offered for three impossible questions and an impossible fleet | All were `impossible` |
| Installed plans have no limit but the body's | 120 requests with 240 KB each waited through a restart of both coordinators | All were found within 87 s, with no warning and no further takeover |
| A paused process of a coordinator's pool has no time limit | One coordinator's pool was paused, and then both | With one, ten requests were found in 1 s. With both, the submits had not ended after four minutes, as with both coordinators paused |
| A live run is confirmed though a correct node was killed | 93 kills at random moments | 89 runs were `unfinished`. The other four had all their broadcasts, and equal sets in every correct node's log, the victim's too |
| On a network, sets are not audited after the storm | The logs of 40 seeds on `triangle-9` were compared | The correct nodes' sets were equal in all |

## Not tried

| Lead | Why not |
|---|---|
| A coordinator whose plans all raise keeps the lead | No input is known that makes them raise. Its [clocks would stand still](../bugs/clocks-run-while-plans-fail.md) |
| Four maps of a coordinator or worker only grow | They decide no answer. Each has one small entry for a key, a worker's name or an engineer that the ledger has too |
| A `relay` with no receiver is called floodable | That is the definition |
| The exported TLA+ model and `proof.drat` | Neither TLC nor drat-trim was to be had |

## What `chaos` catches

Each of these is planted in a copy of the product by tests/chaos/test_planted.py, and a real run must name it.

| Bug | The fix that is taken out | What the judge says |
|---|---|---|
| Offers are mixed in a batch | The whole record in the key of a shared view | "has changed what came of its offers" |
| An idle `uniform` | Its refusal | "it was taken" |
| The plan of a disputed protocol is served | The tie between them | "was disputed at ..., and shown at ..." |
| A new tariff loses plans | The other tariffs' starts | "has lost a plan" |
| A dead liar is counted | The stage's new try when it loses a liar | "a liar's log shows no lie" |
| With two builds, the withdrawn one's costs are served | The test of an entry's builds | "after the withdrawal: the plan from a is said to be ..." |
| They come back with a restore | The test of an entry's era | "after the restore: the plan from a is said to be ..." |
| A restore turns plans into `none-found` | The starts that await a new proof | "lost their plans" |
| A failed pricing is silent | The note of a job that was given up | "does not say that their pricing failed" |

With only the history changed, it catches too few drills, a fork that nobody made, and `none-found` without the search's time.

`plans_are_right` had left out a whole answer if any of its plans was ever disputed. It now leaves out only that plan, and test_run.py has a history that tells the two apart.

The faulty build at first proved plans too, and idle workers audited them. Either way round, one build then disputed the other's verdict, which is right but ends the plans for good.
So it only prices, and that audit is cancelled. The judge at first missed the dead liar, since its log has a `delay` from before the lies.

## Later leads about live runs

- A correct node that died as a liar posed to it held the run for its whole `--time`, since its host keeps the port open. The liar now gives up after 10 s, and `posing` is then not named. The test is in test_false_alarms.py.
- Resets during the repair left 3 of 476 runs `unfinished`, since a live run allows no round. That outcome is true, and a cluster runs it again.
