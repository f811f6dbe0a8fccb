# What 0.10.0 leaves open

[The known issues](../docs/known-issues.md) list the open bugs that have a test, and each has a note in [bugs](bugs). This page has the rest, for whoever works on the code next. The goal for size in [the list for 0.8.0](open-in-0.8.md) still stands.

## Speed

| Target | State | What to try |
|---|---|---|
| 4,000 requests within twice the limit | 2.6 to 2.8 times. [The rest is tail](requests/where-the-time-goes.md#what-stands-in-the-way) | Search a hard origin on many workers at once, in place of serial rounds |
| Others wait at most 2 s longer than alone | Met in two runs of three, and not beside a burst of 49,000 | The coordinator's loop is saturated while a burst is saved |
| A single request's p99 of 6 s | 3 of 27 large ones took 7.7 to 8.7 s. A cut beside "three crash, or two are Byzantine" takes over 30 s | [Its accounts](search/tail-of-single-requests.md). A search without a plan restarts whenever another origin gets one, and a wiring of over 512 rules is noticed only when it is written |
| A fleet of 400 in 20 s | 29 to 35 s | [What each request pays for](requests/what-each-request-pays.md) |
| The controllers' rate and delay | Since 0.8.0, the rate under `byzantine:2` has fallen by 29%, and the delay under `crash:3,uniform` has doubled | Neither was traced to a change. In the first, the busiest core fell from 0.9 to 0.7, so something waits |
| A takeover under a backlog | A new coordinator plans nothing for 3 to 11 s while it lists 49,000 open requests | |
| A study's advice | It takes minutes for a small group whose limit on delay is too tight | |

## Checks that were not run

- No sweep of 100,000 seeds has run on one commit, of the controllers or of the ledger. The ledger's simulator injects no damage into a refill.
- The exhaustive model in `testbed/streams/model` has the rules of 0.8.0.
- The fault tests have not yet passed ten times in a row, and no recorder has run on separate machines.
- The prices of 500 fresh draws were not compared with 0.7.0's. A batch's skipped proof was not tried again on real processes.
- The changed C of the checker has had a differential run of 8,028 cases, and no sanitizer.
- Nobody has tried Byzantine members against receipts, small disks under the new rules, concurrent calls of one process against the new order, or a rollout's guards on a network.
- In the cluster, nobody has tried full disks behind followers, replicas of mixed builds, a restore or dispute beside workers that keep texts and checks, a coordinator that alone is cut off from the ledger, or faults during a shared live run.
- No second tester has tried the last fixes: receipts in closed epochs, a request that missed the end of its proof, the probes of distant workers, and the guard for a link that is down.
- Limits 8 and 9 of [the controllers](../docs/internals/controller-limits.md) have had no independent review. [The argument about images](controller/images-vote-twice.md) has. It shows that two votes cannot be prevented, but not that the sets cannot be mended afterwards, which is untried.
- Most of `docs/figures.md` is from before 0.9.0.

## Tests and judges that need a second reading or more strictness

| Where | Why |
|---|---|
| `testbed/streams/judge` | The wait for a removed member's verdict (seed 44001084) was added after a seed failed. `_judge_commands` and `LONE_ALARM_IS_REPLAYED` are new, and were each loosened once after a seed failed |
| `test_followers.py` | It assumes that the leader stays for the length of a test |
| `testbed/chaos/controllers/trial.py` | `_grow` skips its check where the founders are no strong set, though alarms must still pass. `_shrink` allows the new warnings beside any sleeper |
| `tests/coordinator/faults/test_deposed.py` | It covers only workers of the last release. Nothing tests that older ones get no work |
| `testbed/recorders/cluster/reference.py` | It knows no regions, and the recorders' routes are now always slow |

## Bugs without a test

- Where a third or more may fail, a change by `keys` or `--offline` beside a dead member stops all but alarms until each member is attested. `fleet status` calls such a group only `degraded`.
- A silent or trickling source stalls a fetch. A member stops serving its older batches after a skip. `missed` entries and the upgrade's archive are never pruned.
- A removed key still gets later certificates, and key files are not encrypted.
- One of 900 seeds with extra forced closings left an epoch open, while a removed member waited for a strong set.
- A borrower that rejects a damaged lender tells nobody, so that lender keeps serving.
- The conversion of a ledger with 20,000 requests on networks answered nothing for 185 s on a busy machine, and `status` showed no progress.

## Leads from reading the code

**Controllers**

- After `--close`, a Byzantine survivor that claims to hold everything and serves nothing may keep a loss from being reported as `missed`. A lone holder that the next certificate removes may drain too early.
- Where one member is a quorum, a reader with a position gets a few new broadcasts as `replayed` under faults. Two testings saw it, and neither traced it.
- After its controller's disk is restored or emptied, the bridge answers `null` for commands that it has answered before.
- On a ring with a silent cut and a paused member, alarms took 30 to 35 s after restarts.
- With `--one-writer --urgent`, a change of lane may pull all that waits on disk into memory. Beside 32 MiB of urgent broadcasts, ordinary ones reach the bound of 32 files long before 1 GiB.
- `fleet export` of a single old `member.keys` passes the guard on old epochs. A dossier loses a shared live run if its epoch's record is gone and the rows were sorted.
- Another origin's urgent files may starve a slow member's ordinary lane.
- A rollout has no `--discard`, which one refusal advises. A controller that was down during an upgrade is told to `reload`, though it needs a restart.

**The ledger**

- The conversion needs room, and serves no query before it ends. A converter that runs out of memory is restarted for ever.
- A follower whose connection for batches alone fails still counts as fit. Workers that are cut off from the leader and 0.4 s from the followers stalled once.
- The daily scrub may miss damage to a table's filter.

**Requests, studies and inventories**

- Before the first command of format 9, such as on full disks, a check can still be served under a region's old meaning. `fleet status` and dossiers of rollouts that 0.8.0 made with regions were not tried.
- After an upgrade from 0.8.0, an old warning may stay on later answers, and an open `--time` request's clock may begin again. A cancel just after a takeover may lose a study's `suggested`.
- A `--time` request whose search has only a plan over its budget still shares its effort with rivals.
- `Client.answers` can end early while a batch's later parts are being sent. `fetch --out` on a full disk may leave a short file.
- The `study` command never asks whether its own build is withdrawn. A study's process that fails for the machine's reasons fails the study for good.
- `--accept` cannot see groups on an ignored sheet, and changes their shared links. A total over only part of a table leaves out a new row unsaid.
- `fleet` asks again for retracted plans without a bound, and overwrites an edited `plans/ID.json`.
