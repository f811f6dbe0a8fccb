# What came of the leads about requests

Four rounds of testing on 0.6.0 left suspicions that came from reading the code. *Tested* means in the real scheduler and catalog with scripted workers, under tests/coordinator or tests/worker. *Read* means that it was only read again.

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
- Twelve seeds of six questions get the same outcomes and costs through failovers, restarts, restores and scaled tariffs (test_same_outcomes.py). That test fails if lost finds are forgotten, if other tariffs are not priced, or if plans that await a new proof are passed over. Its first version missed two of those, because its proofs were too quick.
- Learners agree after kills with closed rounds: promise 7 of `chaos` needs five rounds.

## Read, and no wrong answer follows

| Lead | Why not |
|---|---|
| The ledger and the scheduler resize from different texts | Both now leave out a disputed text |
| A dropped search saves over a newer record | The next search takes the unsaved record. One that is on its way to the ledger can cost a pulse of effort, which is then searched again |
| A coordinator whose plans all raise keeps the lead | Its clocks stand still ([clocks-run-while-plans-fail](../bugs/clocks-run-while-plans-fail.md)), and the standby runs the same code |
| `protocols_from` formats a missing bound | No caller gets there. It no longer raises |
| Four maps of a coordinator or worker only grow | Each has one small entry for a key, a worker's name or an engineer that the ledger has too |
| Installed plans have no limit but the body's | Pages of requests and seeds are bounded in bytes. A limit of 256 KiB would nearly refuse 16 honest plans |
| A paused process of a coordinator's pool has no time limit | The call waits until it goes on, and the client asks the other coordinator meanwhile |
| A live run is confirmed though a correct node was killed | Each living node must answer after its log is read, so only a kill after the last audit passes |
| On a network, sets are not audited after the storm | The manual says so. Every instance is judged, and the sets need the acts that test the controller |
| A `relay` with no receiver is called floodable | That is the definition. The note now says only that it may flood |

## Not tried

The exported TLA+ model was not run, and no `proof.drat` was checked, for lack of TLC and drat-trim.

## What `chaos` catches

With the bug planted in a real cluster: offers mixed in a batch, an idle `uniform`, a plan of a disputed protocol, and plans lost under a new tariff.
With only the history changed: too few drills, a fork that nobody made, and `none-found` without the search's time.
It cannot see a liar that died early, since it reads no node's log. It has only one build, asks nothing of a restored ledger, and makes no pricing fail. Those bugs have tests of their own.

## Later leads about live runs

- A correct node that died as a liar posed to it held the run for its whole `--time`, since its host keeps the port open. The liar now gives up after 10 s, and `posing` is then not named. The test is in test_false_alarms.py.
- Resets during the repair left 3 of 476 runs `unfinished`, since a live run allows no round. That outcome is true, and a cluster runs it again.
