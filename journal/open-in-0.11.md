# What 0.11.0 leaves open

[The known issues](../docs/known-issues.md) list the open bugs that have a test, and each has a note in [bugs](bugs). This page has the rest, for whoever works on the code next. The goal for size in [the list for 0.8.0](open-in-0.8.md) still stands.

## Known issues that have a fix left to try

| Bug | The fix |
|---|---|
| [Reads on disks that copy on write](bugs/reads-wait-on-disks-that-copy-on-write.md) | Acknowledge a write only once three replicas know of its commit. That costs a round trip |
| [Three rolled-back disks](bugs/three-rolled-back-disks.md) | Keep the note outside the data volume. Only images of whole machines are beyond help |
| [An upgrade without room](bugs/upgrade-needs-room-for-two-states.md) | Compare digests of two states, and copy only if they differ |
| [A position that is restored with an image](controller/last-gaps-in-changes.md) | A second receipt before the socket |
| [An image that votes twice](controller/images-vote-twice.md) | Mend the delivered sets afterwards |
| [A lag that grows at each start](bugs/each-start-adds-to-a-lag.md) | Let every holder keep what a peer in step lacks |
| [A `--time` for each origin](bugs/search-overruns-its-time.md) | An outcome for a search that was cut short |

[The controllers' waits](controller/waits-that-stay.md) have had trial patches, which failed.

## Speed

| Target | State | What to try |
|---|---|---|
| 4,000 requests within twice the limit | 2.6 to 2.8 times in 0.10.0. [The rest is tail](requests/where-the-time-goes.md#what-stands-in-the-way) | Search a hard origin on many workers at once, in place of serial rounds |
| Others wait at most 2 s longer than alone | Met in two runs of three, and not beside a burst of 49,000 | The coordinator's loop is saturated while a burst is saved |
| A single request's p99 of 6 s | 3 of 27 large ones took 7.7 to 8.7 s in 0.10.0. A cut beside "three crash, or two are Byzantine" takes over 30 s | [Its accounts](search/tail-of-single-requests.md) |
| A fleet of 400 in 20 s | 29 to 35 s in 0.10.0 | [What each request pays for](requests/what-each-request-pays.md) |
| The controllers' delay under `crash:3,uniform` | Twice that of 0.8.0, since it sends 20 times the statuses | [Its trace](controller/pacing-a-burst.md) |
| A takeover under a backlog | A new coordinator plans nothing for 3 to 11 s while it lists 49,000 open requests | |

[Searches now last longer](search/dearer-than-0.7.md), so the first, third and fourth rows must be timed again.

## Checks that were not run

- No sweep of 100,000 seeds of the controllers has run on one commit. Each sweep of some thousands still found a failure, at about one in 3,000. A seed takes 0.2 to 0.5 CPU-seconds.
- The exhaustive model in `testbed/streams/model` has the rules of 0.8.0.
- The fault tests have not yet passed ten times in a row, and the cluster still has two fault rigs.
- The checker's C has changed twice with no run under a sanitizer. States on disk were not tried beyond the page cache.
- The test with 1 GB of state, and the test of 240 workers under power cuts, ran on 0.10.0.
- Nobody has tried unreadable sectors, full disks under a load of requests, or a rollout's upgrade of a network from 0.7.0. The IEC 104 bridge and the shelf have had no tester since their last fixes.
- The last fixes of studies, of `--discard`, of forced closings and of workers that stand in have had no new tester.
- `pause_loses_redone_proof` often misses its window, and `last_round_kills_pair` needs a port to the refusal of such pairs.
- Most of `docs/figures.md` is from before 0.9.0.

## Tests and judges that need more strictness

| Where | Why |
|---|---|
| `testbed/streams/judge/excuses.py` | A review found eight excuses within the model that are neither a reviewed limit nor a promised wait: `REPLAYED_BESIDE_A_COPY`, `LONE_ALARM_IS_REPLAYED`, `DRAINED_BY_ANOTHER_FOLDER`, `REMOVED_DELIVERS_ALONE`, `OUTRUN` under crash faults, `OVERTAKEN_WHILE_WAITING`, `WAITS_FOR_NEW_STARTS` and `WAITS_FOR_AN_EARLIER_EPOCH`. The judges of `missed` and of an alarm's delay have others that are not counted |
| `tests/learner/test_forgetting.py` | Its bound on a dispute's cost was weakened, since that bound made the policy forget |
| `test_operations.py` | Only seed 1456 catches its two plants, so a change to the ledger's messages can cost minutes of search |
| `testbed/chaos/controllers/trial.py` | `_grow` skips its check where the founders are no strong set, though alarms must still pass. `_shrink` allows the new warnings beside any sleeper |
| `tests/coordinator/faults/test_deposed.py` | It covers only workers of the last release |
| `testbed/recorders/cluster/reference.py` | It knows no regions, and the recorders' routes are always slow |

## Bugs without a test

- Where a third or more may fail, a change by `keys` or `--offline` beside a dead member stops all but alarms until each member is attested.
- An alarm can wait up to 3 s at a member that has just started, behind a command that waits for witnesses.
- A trickling source stalls a fetch. A member stops serving its older batches after a skip, and a full one keeps fetching bodies that it cannot keep. The upgrade's archive is never pruned.
- A sharded check still waits if the other workers' disks are too small for a missing one's states, or if most have closed ports. A new director does not learn the room of workers that stand in, so a shard that fills after a restart makes the check begin again.
- After a restore, a batch's pages do not begin again when the proofs are back. Eight deaths from outside can end a check with advice on `--shard-memory`.
- A member that is given a rival `group.json` cannot restart until the right one is back. The `missed` for a wholly pruned lane rests on counts, so it can be lacking or false in rare cases.
- A study asks again for retracted plans without a bound. A chart or pivot table does not take in an accepted row, and reasons still have hashed site names.
- [The ranker's fit](testing/weakened-promises.md) can differ between processors. Key files are not encrypted.

## Leads from reading the code

- Thousands of limits on 16 origins may make one report of a coordinator pass 8 MiB. After a withdrawal, a coordinator holds every job that prices a plan again, which took 459 MB for 134,000.
- A leader with over 1,000 table files scrubs in place, and may miss damage to a filter during an upgrade. A follower of another build returns its own rejections to the client.
- Workers that are cut off from the leader and 0.4 s from the followers stalled once.
- On a ring with a silent cut and a paused member, alarms took 30 to 35 s after restarts. Another origin's urgent files may starve a slow member's ordinary lane.
- A program that keeps writing takes the 8 MiB that a controller's start frees. On a disk with 32 to 36 MiB free, that reserve and the database's log together can stop ordinary broadcasts.
- One record of disputes under faults had eight answers that were worse than an earlier one. The first had lost a retracted plan, and the others were not traced. Some rival requests took 200 s under faults.
- The search for plans may, [like that for sizes](bugs/polish-leads-to-a-disputed-text.md), thin every find into a disputed one.
- Loading 100,000 single requests took 855 s on a busy machine.
- A mistaken change to more members, which they all hold, cannot be taken back with three `--gone`.
- `fleet status` and dossiers of rollouts that 0.8.0 made with regions were not tried.
