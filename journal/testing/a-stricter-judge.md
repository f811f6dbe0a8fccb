# A stricter judge for the controller's simulator

The simulator of 0.6.0 met lost confirmed broadcasts and older settings that won, and its judge excused them. The judge was made stricter before the machine was changed, and apart from that work.

## New questions

| Check | It demands |
|---|---|
| `order_on_one_folder`, `order_across_folders` | A line that its origin read later has the higher version |
| `confirmed_arrives` | A confirmed line reaches all, unless half a share was signed after it |
| `skips_have_evidence` | With room in every history and no slow link, none is skipped at all |
| `confirmed_is_counted` | `missed` counts it, also after a fork and beside liars |
| `confirmed_comes_once` | It is no second `delivery`, even after two lost folders or a false first start |
| `confirmed_by_a_quorum` | Its holders cannot all fail |
| `failures_are_told`, `waits_are_named` | A writer is told if a line will never be confirmed, and health names whom a wait is for |

`python -m testbed.controller --hard` adds clocks that go back, three writers, replaced devices, changes amid restarts, and a last rest with every member. Long queues drain there instead of being reset.
Plain seeds draw the same kinds of fault as before. Before any fix, the new questions failed 6 to 33 of the first 500 hard seeds each, apart from the second `delivery` and the last two rows.

## What is still let off

| Case | Why |
|---|---|
| A lower version after a lost folder and a clock set back, for a line that is never confirmed and is urgent or on an old image | Nobody in reach knows better, and an alarm cannot wait |
| The same below an unconfirmed line, where a quorum may all fail | That line's claim may have been on no other disk |
| A removed member counts as a fault of its last group until all have been `up` together, if a folder is lost meanwhile | A start that waited for it would wait for ever if it is dead |
| A confirmed line whose earlier group has had more faults than its model allows, or whose holder runs on in a group of which no correct member is left | Nobody can reach a holder |
| A removed key's closed lines, at a folder that began or a program that read on after the closing, if histories are small | They keep no share |
| A lane waits, and its member is not `up`, while only an absent member may hold an old batch, and health names it | Going on would skip the batch for good |
| Counts of a liar's forks, and counts that are too high after too many liars | The rules prove the first unavoidable, and the second is outside the model |

Two faults stay out. `keys` refuses a change that leaves a closed epoch without an honest set. The rest of a partly lost site is outside an `outage` proof, and goes down only in runs without rounds.

## Where the new judge was wrong at first

| Hard seeds | It demanded |
|---|---|
| 10027 | `up` of a member that rightly waited for a holder |
| 10939, 12362, 20745 | A line that only removed members held, which nobody could tell of their removal |
| 10014, 11332, 43590 | A removed key's closed lines from full histories |
| 11113, 11381, 22699 | Knowledge that only a removed member had |
| 15079, 16601 | Ordinary lines of a member that a silent liar kept from learning its past |
| 15997 | A vouch from a holder that had given a receipt |
| 16344 | `confirmed` for a line that too few had when its epoch was closed |

## Real processes

`chaos controllers` now checks that versions rise, and excuses no `missed` after a closing. It also strikes with several writers, copies from before a closing, and a removal amid restarts.
Its last quiet wait stays at 9 s, which is the time that the rules allow for giving up on a liar.
