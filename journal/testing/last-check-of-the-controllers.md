# The last check of the controllers after the round of fixes

A model that had written none of the product compared [the promises](../../docs/promises.md) and [the manual](../../docs/controller.md) with what three existing recorders judge, and ran them unchanged on new seeds.
They start real `rbfoundry node` processes, and keep what programs send and get back. The last change to the controller is 6d28259b, and commits 60f0de84 and c0f3595f have the same controller.
Everything ran on one shared machine of 32 cores, at a load of 60 to 150.

**All 15 runs on that controller held, with 98,324 broadcasts sent and 79,864 confirmed.** No run failed or was repeated. Runs of a few minutes cannot show the rare [known issues](../../README.md#known-issues), which stay open.

## The recorders

The last two are scripts that commit 3b2959cd still has.

```
python -m testbed.recorders.controllers.starts GROUP --seed SEED --seconds SECONDS
python journal/bugs/scripts/programs/record_programs.py GROUP --seed SEED --seconds SECONDS
python journal/bugs/scripts/nodes/record_nodes.py GROUP --seed SEED --seconds SECONDS
```

| Recorder | Programs | Faults |
|---|---|---|
| `starts` | The socket, in both lanes | Kills, pauses, cuts, clocks that jump by an hour to 54 years, empty folders, old copies and images, as many dead as may fail, liars, epochs, closings, additions and removals |
| `programs` | Pipes, files and the Python client | Kills, clean stops, restarts of all, pauses, cuts, stalled readers, empty and old folders, new keys, replacements and closings |
| `nodes` | The socket | Kills, restarts of all, pauses, lost folders, additions, removals and closings, with cuts around each loss and change |

## The promises

| Promise | Judged by |
|---|---|
| Killing, pausing, cutting off or restarting a member never makes an answer wrong | All the rows below |
| All healthy members deliver the same broadcasts, and nothing of a correct origin is `missed` | `starts`, `programs` |
| That includes a liar's broadcasts, unless `missed` is reported | `starts` |
| Nothing is forged, and one broadcast has one id and one version | `programs`; `starts` for texts, versions and a liar's ids |
| Nothing is a `delivery` twice | All. They allow it for some unconfirmed broadcasts of a lost folder |
| Each lane keeps its origin's order, and versions rise, also with a wrong clock or a lost folder | `starts` for confirmed broadcasts, and `programs` also for those of kept folders |
| An accepted broadcast survives a restart of any member, or of all | `starts`, `programs` |
| A confirmed one survives the loss of its origin's folder | `starts`, `programs` |
| A member on an empty or old folder catches up by itself, and all end `up` | All |
| The group delivers with as many dead as may fail, and before all are installed | `starts` |
| Every broadcast gets a verdict, and a sound folder gives none up | `starts` |
| With a position, each event comes once, and positions rise | `programs` |
| Piped lines are answered in order, and one that is refused, or unanswered at a clean stop or removal, was not broadcast | `programs` |
| An expired command is never delivered, and waiting does not make it fresh | `programs` |
| A clean stop exits with 0, and a removed member with 3 | `programs`; `starts` for 3 |
| Changes and closings lose nothing, and a new member gets the history | All |

These runs did not check networks and relays, groups of more than eight, full or damaged disks, cuts of power, a history that overflows, datagrams, prefixes, embedded controllers,
the refusal of wrong keys and bundles, the bounds on traffic and on an alarm's delay, or the exact `faults_left`. They see a member's votes only through what is delivered.

## The runs

| Recorder | Group | 60f0de84, 120 s: seed | Sent | Confirmed | c0f3595f, 150 s: seed | Sent | Confirmed |
|---|---|---|---|---|---|---|---|
| `starts` | `--n 2 --fault crash:1` | 6183441 | 4,082 | 2,867 | 6183462 | 5,285 | 3,791 |
| `starts` | `--n 7 --fault crash:3` | 6183442 | 4,329 | 4,119 | 6183463 | 5,232 | 4,943 |
| `starts` | `--n 7 --fault byzantine:2 --liars 1` | 6183443 | 4,547 | 4,253 | 6183464 | 7,480 | 7,215 |
| `starts` | `--n 7 --fault byzantine:2 --liars 2` | 6183444 | 4,078 | 3,936 | 6183465 | 5,480 | 5,081 |
| `programs` | `--n 2 --fault crash:1` | 6183445 | 6,332 | 4,065 | 6183466 | 9,636 | 5,186 |
| `programs` | `--n 7 --fault crash:3 --rate 3` | 6183446 | 7,877 | 6,248 | 6183467 | 11,530 | 8,744 |
| `programs` | `--n 7 --fault byzantine:2 --rate 3` | 6183447 | 7,490 | 6,032 | 6183468 | 8,716 | 7,295 |
| `nodes` | `--n 7 --fault byzantine:2 --rate 4 --harsh`, for 170 s | | | | 6183470 | 6,230 | 6,089 |

The liars added 11,295 broadcasts. On ad0d65a4, before the last change, 17 further runs with 128,017 broadcasts held too.

## The latest fixes

The scripts are in `journal/bugs/scripts/last-nodes` at 3b2959cd. They found no new bug.

| Script | Commit | Result |
|---|---|---|
| `old_holders_walk.py` | ad0d65a4, seeds 1 to 16; 60f0de84, seeds 21 to 26 | Every new member got all 600 broadcasts of 0.5.0, and every removed one stopped |
| `removal_exits_walk.py` | ad0d65a4 | All six cases held. At first three failed by the script's own demands: a removed node runs on while its reader is stalled, and an answer that is in the pipe counts as written |
| `abstainers_walk.py` | ad0d65a4 | Nine of ten cases held. `rekey` failed until the old key was told of its removal, which the manual requires for confirming |

The tenth case, `one-by-one`, shows [a cost of abstaining](../bugs/second-vote-after-a-lost-folder.md). A member that has no round left needs all its peers at once.
If the absent one returns while another is down, and leaves again, the member stays `recovering` and names it anew. The next alarm took 10 s.

One lead was not tried. `attest` now lets such a member vote, also after later restarts. The manual calls it the operator's word that the folder is the one on which the member last ran,
which is true of a replaced folder from its second start on. It does not say that the member may then vote twice in a liar's slot.
