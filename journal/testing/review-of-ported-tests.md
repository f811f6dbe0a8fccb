# A second reading of the tests that were ported or loosened for 0.6.0

The controller was rebuilt, and its tests were rewritten along with it. This reading compares them with those of b61f0fd, and was made apart from the code and the ports.
A test may ask less than before only by a loss that the design states. Most do. This page lists those that did not, and what was done about each.

## Faults that the stricter tests found

| Fault | Evidence | State at this reading |
|---|---|---|
| A member that has skipped part of a lane says nothing when its peers later deliver a fork at a skipped place | It had 12 lines and was told of 88, of 101. The old `test_parcels.py` demanded 101 | Open |
| The count in `missed` is too low after a member has delivered a line of another branch | It lacked 56 lines and was told of 55. The manual says "up to `count`" | Open |
| A member waits ten seconds for an absent peer before it skips, which outlasts the nine quiet seconds at the end of `chaos controllers` | Bracha, n=4, `--rate 100 --seed 31001` broke promise 9, by the judge as it was before this reading. A member lacked 68 of the liar's lines and showed itself `behind`. The cause was read from the code and the history | Fixed in the machine, which now waits seven seconds. The seed then held. The test's limit was not changed |
| After a lost folder, an origin signs on a branch that passes its own accepted line by | Seed 900472, one of 4,000, with the stricter check of order below | Also found on real processes. The seed passes since the next change to the origin |

The first two fail `test_sleepers.py` when `forks_at` is 0, and the second also when it is 1. Those values belong in the two tests once the faults are fixed.

## `chaos controllers`

| Change | Verdict |
|---|---|
| Promise 10 counts members that missed something but hold every setting | **Weaker, and restored.** Members that are picked for holding every setting cannot differ, so two of them made the promise hold though all the rest lacked a setting. They now count only if every member holds every setting. The comparison itself had become stricter, and stays |
| A new epoch begins before each attack | **Weaker, and restored.** The handover would mend a split in the liars' lines after eight attacks of nine, before the judge looked. The members must now agree before that epoch begins. They may do so by a round of their own |
| `missed` is excused on a disk that began empty after a closing | The design allows it, but **the excuse had no bound**, and such counts also excused a liar's lines under promises 9 and 10. Each count must now fit in that origin's closed lines, and excuses nothing of a liar |
| `refused` is excused at a member that is being removed | Sound. The line must then reach nobody |
| The last quiet wait is nine seconds instead of five | Sound. It is the same formula, with statuses every three seconds |
| A removed member returns with a new key and an empty disk | Sound, since `keys` refuses a removed key. That is a loss against 0.5.0 which the design's list omits |
| The share is at least 4 MiB for each round | Sound. It is unchanged at the default rate |
| The attack `streams` is gone | Sound. But no attack on real processes reaches the limit on forks |

With these changes the command held at n=4 in its test, and at n=7 with two liars (`--rate 60 --seed 31002`). Two earlier histories at n=16 were judged again, with the same outcomes.

The replaced tests of live runs are as strict as before. `test_storm.py` now trusts the product's own audit, and its planted loss of votes shows that the audit works.
The deleted `test_carried.py` ran seed 8065 thirty times. That was repeated once, and all thirty runs were confirmed.

## The ports

Every old test file and every controller script in the five folders of reports has a row in one of the three tables of ports. The reasons why a scenario no longer applies are true, with these gaps:

- Most files were ported from their names alone, and several orders of events were lost. test_sleepers.py has sixteen more scenarios, in 90 cases.
  Among them are a paused member that delivers after the change, a holder that is removed beside a liar, a second sleeper, a holder that loses its folder in a handover, and a folder that lacks only its last moments.
- The ports of forks accept any `missed`, where the old tests demanded the count. That hid the first two faults above.
- Release 0.5.0 took a liar's files at 8 MiB a second, and tested that. They are now paced only while others broadcast, and no test has a limit in bytes. In 1.5 simulated seconds, 22 MiB arrived beside alarms and all 60 without. The old test allowed 20. This was not restored.
- The old test that a member keeps its lock on an old or empty folder has no port. The design allows such a member to vote twice.
- The test of resets no longer turns fetching off. The planted loss of votes in `test_storm.py` covers that.

## The simulator's judge

| Excuse | Verdict |
|---|---|
| An origin that has ever lost its folder need not chain its lines in order | **Too wide.** Only a loss between the two lines excuses them. It hid the last fault above |
| All that is not on every branch counts towards a flood | **Too wide.** One dead head and four shares of ordinary lines make a correct origin's lane count as flooded. All 4,000 seeds pass if only a liar's can be |
| Counts are not checked for liars or forked lanes | **Too wide.** It hid the first two faults above |
| A second `delivery`, if the reader and the origin have both lost their folders | It was added after a failure, and is a third exception where the design had two. The [rules](../../docs/internals/controller-limits.md) now state it with its argument |
| A false first start excuses any repeat, and a confirmed line is owed across a change of roster only if a correct member has delivered it | Wider than the design. Scripted scenarios cover both, and the seeds do not |
| Closing is final only while no later epoch has too many liars | Sound. Too many liars are an honest set |
| A restored origin may miss its own line | Sound, and a stated loss |
| `confirmed` may rest on a quorum of any certificate up to the member's latest | Needed for an epoch that is passed within one commit. It also admits those that the member slept through |
| `replayed` is judged by the origin's word, and health by the start that showed it | Sound |

The judge was not changed in this reading. The first two corrections were tried as a patch, on seeds 900000 to 903999.

## Expected failures that became limits

Each new test asserts the behaviour at the limit, and most also assert the recovery.

| Limit | Verdict |
|---|---|
| An attested image of a disk; a reboot of a third replica; a restore that knows no later dispute; an emptied `floor`; a revocation that no replica in reach has logged | Sound. Each gives two runs that cannot be told apart and need different outcomes |
| A live run that cannot finish; a worker that is away for ten minutes; a cheaper find that needs shards | Sound as choices between two harms. Any bound only moves the case |
| Reads on disks that another program keeps full | Sound where the logs differ. The test has equal logs and no restart, and its page names a partial measure for that. So the limit is real, but the tested case is not shown to be beyond a fix |
| A set-aside folder that takes the room for a copy | Sound for a fenced folder. The test has a damaged one, which its page says could be deleted safely. That case rests on the manual's promise to delete none, so it is a policy |

The restart of a third replica's process rightly stays an expected failure. The other changed tests follow new wording or new fields, and ask no less. The replay of old logs accepts only two named phrases.

## The fleet

Corpus lines 908, 909, 998 and 1613 were relabelled from `clear` to files that may ask. Nothing else in the corpus changed with them, and they must still never be misread.
Asking about "SS1-C6/SS1-C7", "(New) East" and "Retired Mill" is the reader's rule, and each name can be read in two ways, so the labels are fair. But they were changed after the reader had failed them.
A figure for clear files that ask should therefore be 4 of 413, and not 0 of 409.

In `test_questions.py`, three expectations follow new keys and wording, and one test answers a further question. `test_real_cluster.py` answers the question about names in advance, and still sends the hostile names through every output. Neither asks less of a wrong reading.

## What was read

- **In full:** the changes to the judge and the trial of `chaos controllers`, to `tests/live` and `tests/chaos/test_controllers.py`, and to the tests of the limits above, with their pages. The simulator's judge of safety, totality and health, and every change to the judge since the first seeds ran.
  The new tests of handovers, removal, lost folders, liars, events, bounds and catching up, and the runtime's `test_restarts.py`.
- **Old tests in full:** `handover`, `sealed_epochs`, `sleepers`, `comparisons`, `void_slots`, `second_slots`, `lost_disks`, `lost_claims`, `old_disks`, `restarts`, `power_loss`, `positions`, `missed_counts`, `needless_replays`, `liars_and_restarts`, `put_back_beside_a_liar` and `age_of_a_seal`.
- **About half:** the old `parcels`, `stranded`, `endorsements` and `lone_pruner`.
- **Names only, or only their row in a table:** the other old files, among them `catching_up`, `scenarios`, `greetings`, `unsigned`, `open_limits` and `liars`. The ports for certificates, upgrades, rollouts, disks, pipes and links, which the tables describe, were not compared line by line.
- **Reports:** seventeen were read in summary. No old script was read or run.
- **Not read:** the simulator's network, fate, tap, mutants and judge of frames, and changes to its judge after fd78b1f9.
