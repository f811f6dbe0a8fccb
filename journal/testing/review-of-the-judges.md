# A review of the controllers' judges

Every excuse in the simulator's judge, in its faults and in `chaos controllers` was read against the promises, apart from the work on the machine. This follows [a stricter judge](a-stricter-judge.md), and replaces its list of what is let off.

## The simulator's excuses

| Excuse | Verdict |
|---|---|
| A holder that nobody can tell of its removal | Taken out, since members can dial it. A removed member must now stop once all are there |
| A removed member counts as a fault, or as having answered | Taken out. It is a fault only if it is down in the end, or was down at the closing. Two narrow cases are below |
| A new member without `--first-start` is treated as a lost folder | Taken out. Its ordinary lines must be delivered with as many dead as the model allows |
| A refusal for a removal or a prefix that came later | Taken out. The cause must come first |
| A refusal after a lost folder | Only of an ordinary line that an alarm has passed, before the member has recovered |
| Any `unconfirmed` after a lost folder, a share or a closing | Only after a fork, a wrong clock, a full history, or if too few members ever got the line |
| A whole lane is let off while an absent member may hold an old batch | Only from that batch on, and not if its origin is correct and had it, an honest set is past it, or a correct member has skipped it |
| Any member may be `recovering` or `behind` during such a wait | `recovering` only after a lost or blank folder |
| An earlier group's lost folders count for ever | Only until the next group has been whole |
| A confirmed line may go after half a share | After a whole share |
| Any closed line may be `missed` | Only if its correct holders could all be liars, or its key is removed and histories are short |
| An early line may rank too low after a clock is set back | Not once a holder of the earlier line has spoken to the start |
| Confirmed lines may swap across a lost folder | Taken out, in `chaos controllers` too |
| No count in a forked lane where the model has liars | A correct origin's forks are counted if an honest set has them |
| A confirmed line across a change that no correct member delivered | Already covered by `confirmed_arrives` |

## What is still let off

| Case | Why |
|---|---|
| An unconfirmed line ranks too low after a wrong clock, from an image, an alarm, or an empty folder that no peer in reach knows | The start looks like one that must send |
| A line accepted where a quorum may all fail outranks a later one, after a lost folder and wrong clocks | Neither run sees the other. Ranking every settled run first would protect confirmed lines, but would put an image's alarms too low even with right clocks. So this is a choice, and an [open bug](../bugs/lone-line-outranks-confirmed.md) |
| A lane waits for an absent holder while only members that could be liars have pruned the batch | It must either wait, or skip on silence |
| An empty folder that has never met a peer sends only alarms | Every replaced device looks so while its links are down |
| A closing gives up a removed holder that is cut off, if the other holder runs on an image | That looks like a restart beside a dead, removed member. The manual says to close once the removed have stopped |
| In a pair, a new key on an empty folder counts as a lost folder | The old key cannot run beside a successor that takes its address. `keys` could instead refuse, and demand a third member, so this is a choice |
| A member is `behind` for a dead or lying removed member, if its group may have had too many faults | `up` would tell the operator that closing is safe |
| A second `delivery` of an unconfirmed line, after lost folders at both ends or from a liar | The same messages arrive if the line is new |
| A repeat after a false `--first-start` that enough peers could not deny | The same |
| A liar's counts, and counts after too many liars | A liar may sign any totals, and the second is outside the model |
| `unconfirmed` for a line that went out early in a run that has ended | Not judged. The answer is true and safe, but a runtime could do better |

Three changes to the faults stay. No run leaves a closed epoch without an honest set, since `keys` refuses such a change. The rest of a partly lost site is outside an `outage` proof.
Plain runs reset a long queue at the repair, but `--hard` and `--outages` let it drain.

## New runs

`python -m testbed.controller --outages` adds groups that are installed in part, without `--first-start`, or from converted folders. They live with as many members dead or lying as the model allows, while the rest restart.
It also has copies as well as images, new keys on old folders, further readers, and clocks that all go back together. At first 13% of its seeds failed, most because a new group did not deliver.

The judge was wrong at first in these cases.

| Seeds | It demanded |
|---|---|
| 26, 72 | `confirmed` for a line that its origin's full history had dropped during a fault |
| 5303, hard 2306 | That a first start count the word of a liar whom it had caught |
| Hard 941, 3979 | An exit or a delivery that a rightful wait held up |
| 350004527 | That health name a dead member which had answered, where it named the removed one that it waited for |
| Hard 521315 | That a correct member enter an epoch before a removed one refuses lines, where liars had completed the quorum |
| Hard 4321 | Ordinary lines from a lost folder, after a rest at which one member still showed another as `behind` |

## Fresh seeds

At 2f4d7e1c, 10 of 8,000 fresh seeds failed. In each, a member names one that is dead, lying or removed, and waits for it where the judge allows no wait. None gave a wrong order or a repeat. They were sorted by their warnings, and not traced.

| Kind | First seed | Seeds | Core-seconds each, on a busy machine | Lines are held up | A member stays `behind`, `recovering` or unconfirmed |
|---|---|---|---|---|---|
| Plain | 360000000 | 4,000 | 0.12 | 360002916 | 360003860 |
| `--hard` | 361000000 | 2,500 | 0.19 | 361000614, 361000975, 361001245, 361001288, 361001302 | 361000508 |
| `--outages` | 362000000 | 1,500 | 0.26 | | 362000115, 362000165 |

Of 300 seeds on sparse links, 1287 also left a member `behind`.

## Tests that had lost cases

The scenarios of 0.6.0 in `test_worst_cases.py`, `test_lost_folders.py` and `test_exact_outcomes.py` were run on the new machine. Their ports use images or alarms, since an empty folder no longer forks.
That was right, but it left empty folders with ordinary lines untested, and a thief's highest time. `test_empty_folders.py` has those cases again, and asserts their outcomes. Only the comparison of versions across origins is gone, with that promise.

## Mutants

`UNDONE` in `testbed/controller/mutants.py` takes out the machine's rules against losses one at a time, and `test_fixes.py` shows a run that fails for each.
The test for skipping alone passed without its fix, because the judge let the other members wait. The end of a walk at a skipped place is caught only together with the check of totals, since either prevents the split.
The blaming of relays and the checks before a conversion lie outside the machine, so they have no mutant here.

Seeds alone are much weaker than those scenarios. Of 18 such mutants that were each tried on 400 `--outages` seeds, they caught nine. A thousand missed `silence-is-evidence`.
They also still missed the model's `parent-only-vouched`, `prune-early` and `voters-never-ask`, although `fork_and_die` was written for the last. Scenarios catch all four.

## Real processes

`chaos controllers` now counts each liar's `missed` apart. Its last quiet wait stays at 9 s, since no promise names a shorter time, and a longer one also shows more strays.

The [recorder](../../testbed/recorders/controllers/README.md) had no liars, no clock that jumped while a member ran, and no removal amid faults. It has them now, and one command runs all four groups.
With seed 3 it showed two known faults of pairs: a confirmed line that an earlier one outranked, and confirmed lines out of order. After their fixes, seed 4 showed the first again, with both clocks behind. The three groups of seven held with both seeds.
