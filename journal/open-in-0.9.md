# What 0.9.0 leaves open

[The known issues](../docs/known-issues.md) list the open bugs that have a test, and each has a note in [bugs](bugs). This page has the rest, for whoever works on the code next. The goals for speed and size in [the list for 0.8.0](open-in-0.8.md) still stand, since 0.9.0 worked on wrong answers first.

## Checks that were not run

- The fixes' testers tried no Byzantine members with disk images, and no groups on networks, on real processes.
- No sweep of 100,000 seeds has run on the new rules, of the controllers or of the ledger. The ledger's simulator injects no damage into a refill.
- The exhaustive model in `testbed/streams/model` still has the earlier strong set and the earlier rule for `uniform`.
- The fault tests have not yet passed ten times in a row, and no recorder has run on separate machines.
- Nothing was timed against 0.8.0 on a quiet machine. The changelog's costs are counts, or times on a busy one.
- The figures in `docs/figures.md` are from before these fixes.
- No second tester has tried the last fixes, which answer the second testers' finds in the controllers, rollouts, inventories and requests.
- Rollouts were not tried beside real Byzantine members, on networks, with passphrases or through power losses.

## Tests and judges that need a second reading or more strictness

| Where | Why |
|---|---|
| `testbed/streams/judge` | The excuse `FIRST_START` (seed 44002658) and the wait for a removed member's verdict (44001084) were added after seeds failed. `ALARM_OVERTAKES` also covers a confirmed alarm. `_judge_labels` demands no `delivery` from an origin that has lost a folder. `_is_cut_off_by_force` returns before it checks the count |
| `testbed/chaos/controllers/trial.py` | `_grow` skips its check where the founders are no strong set, though alarms must still pass. `_shrink` allows the new warnings beside any sleeper |
| `tests/coordinator/faults/test_deposed.py` | It covers only workers of 0.8.0. Nothing tests that older ones get no work |
| `testbed/recorders/cluster/reference.py` | It knows no regions, and the recorders' routes are now always slow |
| `tests/controller/traffic/test_slow_links.py` | The shared queue passes on its own seed, but peaks above 0.5 s on 4 of 8 others |

## Bugs without a test

- Where a third or more may fail, a change by `keys` or `--offline` beside a dead member stops all but alarms until each member is attested. `fleet status` calls such a group only `degraded`.
- A silent or trickling source stalls a fetch. A member stops serving its older batches after a skip. `missed` entries and the upgrade's archive are never pruned.
- A removed key still gets later certificates, and key files are not encrypted.
- One of 900 seeds with extra forced closings left an epoch open, while a removed member waited for a strong set.
- An urgent list of commands holds up its own process's later alarm after a start beside a dead member, by about 3 s for each 4 MiB.
- A named reader that polls grows the folder for good: 52,500 connections added 3.8 MB, and 1.8 s to the next start.
- A borrower that rejects a damaged lender tells nobody, so that lender keeps serving.
- The conversion of a ledger with 20,000 requests on networks answered nothing for 185 s on a busy machine, and `status` showed no progress.
- Under load, a single request is heard of only after all earlier changes, and abandoned reads stay in a replica's queue.

## Leads from reading the code

**Controllers**

- The stop after a crash loop may have a one-line fix: `Listing._pace` keeps the forgotten stream, since `max` takes the first of a tie.
- After `--close`, a Byzantine survivor that claims to hold everything and serves nothing may keep a loss from being reported as `missed`. A lone holder that the next certificate removes may drain too early.
- Another origin's urgent files may starve a slow member's ordinary lane.
- Processes in another PID namespace all have the peer id 0, and so share one order. Two timed connections of one process that both get a gap are ordered gap by gap.
- A rollout has no `--discard`, which one refusal advises. A controller that was down during an upgrade is told to `reload`, though it needs a restart.

**The ledger**

- The conversion needs room, and serves no query before it ends. A converter that runs out of memory is restarted for ever.
- The daily scrub may miss damage to a table's filter. An `OSError` in `Refill._verify` keeps the draft, so the same file may fail for ever.

**Requests, studies and inventories**

- Before the first command of format 9, such as on full disks, a check can still be served under a region's old meaning. `fleet status` and dossiers of rollouts that 0.8.0 made with regions were not tried.
- A `--time` request whose search has only a plan over its budget still shares its effort with rivals.
- `Client.answers` can end early while a batch's later parts are being sent. `fetch --out` on a full disk may leave a short file.
- The `study` command never asks whether its own build is withdrawn. A study's process that fails for the machine's reasons fails the study for good.
- `--accept` cannot see groups on an ignored sheet, and changes their shared links. A total over only part of a table leaves out a new row unsaid.
- `fleet` asks again for retracted plans without a bound, and overwrites an edited `plans/ID.json`.
