# The controllers' simulator, widened

The simulator passed 100,000 seeds on a release with dozens of ways to forge, split or stall. It never changed the fault model, never
started a new member first, and stopped checking a member after any `missed`. This part was written apart from the redesign of epochs and
catch-up, from the promises.

## What a run does now

`--kind steady` is the old run, with pauses, deaf spells, long absences over short histories, damaged rows, and a first epoch without
signers. Before the repair, as many members as the model allows stay away until the rest have finished.

`--kind changing` (`testbed/controller/changes.py` at b61f0fd) makes any change that `keys` accepts: any family of protocols
to any other, several at once, and ten in a row. Files are given out in any order, new members start first, and members sleep through
epochs and boot with old files or new. Once an epoch has ended, its removed members run on or join the liars with their keys, beside the f
liars of the new one. Liars also carry parcels, claim any seal or handover, and connect under old keys only.

Two things are narrower than what `keys` accepts. After an epoch without signers the run takes the manual's upgrade step first. And
changes that overlap must each be acceptable after every epoch that has not ended.

## What the judge adds

| Promise | It demands |
|---|---|
| `missed` is only for what is gone | At each skip it looks at the disks of the peers that have been connected, awake and quick for half a second. A broadcast that one of them holds, and that more of them know than can lie, must still arrive. |
| A true count | At least what the program lacks, by id. At most that, and one for each time that a broadcast was sent again. |
| Order, settings, no needless `replayed` | These go on after a `missed`. With `--after`, no broadcast comes twice. |
| A stuck member says so | It is not `up` without a warning. The warning about `missed`, which stays, does not count. |
| `up` means level | An origin does not show a member as `up` that lacks what was confirmed long ago. |
| Void keys | A removed member's broadcast is no `delivery` long after the seal, and is nothing at all once the present liars have handed over. |
| A change stops nothing | After each member's move, and each blip, the next broadcast reaches all the members that stay. |

## Corrections of the new judge

Each followed a failing seed, so each needs a second reader.

| The judge was wrong to | Why |
|---|---|
| demand order of a broadcast that was missed, and then came as `replayed` | A member cannot know which ids it skipped, so it must take one that its origin sends again. The first, wider exemption also hid [skip-breaks-order](../bugs/skip-breaks-order.md). It now holds only for ids that were really sent twice. |
| demand order across a lost disk, for what the old disk had missed | The new disk may rightly fetch it. |
| count a peer as a holder of what lies before a gap of its own | A report names one range. Such values stay only for the peer's own program. |
| call a member stuck while that origin's broadcasts still arrived, or just as a link came back | Slow is not stuck, and a warning may end with its cause. |
| demand that a crash shows in the same instant | A reset takes up to 50 ms to be noticed. |
| owe what a removed member had confirmed after its epoch ended | Only void members confirmed it. |
| date a removed member's broadcast from the removal | The manual dates it from the seal of its own epoch, which may be earlier. |
| count a peer below 64 KiB a second as a holder, in a group with liars | It cannot be told from a liar, and the manual asks that speed. |
| count a peer as a holder of a broadcast that it has pruned, because the parcel that brought it is still there | The broadcast has left that peer's history: its own program would get `missed` for it. Changing seed 51657. |
| demand a `delivery` of a removed member's broadcast from a member whose clock has since been set by five minutes | Only that clock tells it how long it was down, and so how old the seal is. Changing seed 588. |
| date a removed member's broadcast by when the program read it | A slow disk puts that off. It now goes by when the member logged it, and so also judges members whose program has paused. Changing seed 300010. |
| count a holder of a broadcast that was sent twice, if it has the one slot and the witnesses had the other | Nobody can vouch for that slot. The witnesses are now counted by slot too. Changing seed 206183. |
| count a peer as a holder of what it has only just fetched | Its report cannot have arrived, so no member could know. The judge allows 0.2 seconds, and the wait in that peer's uplink. Steady seed 224732. |
| compare settings by what only a member that is away has | Nobody can have that yet, and the check of sets did not ask it. Both do once it is back. Changing seed 247680. |
| demand that a blip ends no overlap where n - f is 1 | One member is then a quorum, and cannot tell its blip from f crashes. |

Twice the simulator's own network was at fault: frames overtook each other when a deaf spell was extended, and when a slow uplink was
lifted. Both showed as members that were stuck for good.

## What it found

Runs that show what is left of [lost-disk-wrong-clock](../bugs/lost-disk-wrong-clock.md) are listed in the output, and do not fail. Every other violation fails its seed.

| Bug | Rank |
|---|---|
| [false-skip-after-seal](../bugs/false-skip-after-seal.md), [other-value-after-seal](../bugs/other-value-after-seal.md) | 1 |
| A liar's unreadable parcel, kept as a vote under a uniform model, ended every member | 1 |
| A line that only its origin had was never handed over, after two seals in a row | 1 |
| [gap-before-handover](../bugs/gap-before-handover.md), [unsigned-epoch-stays-open](../bugs/unsigned-epoch-stays-open.md) | 2 |
| The history of an unsigned epoch had too few witnesses after growth | 2 |
| Each later seal put off the moment from which a removed member's lines are `replayed` | 3 |
| [old-files-say-up](../bugs/old-files-say-up.md), [older-stream-after-skip](../bugs/older-stream-after-skip.md) | 3 |
| [skip-aims-too-high](../bugs/skip-aims-too-high.md), [own-lines-after-missed](../bugs/own-lines-after-missed.md) | 3 |

No build has had 100,000 seeds. They would take one core of a busy 32-core machine 4.8 hours if steady, and 13 if changing. These ran in batches of 2,000, each on the newest build:

| Builds | Seeds | Steady | Changing | Failed |
|---|---|---|---|---|
| 2d30c17 to b4f39f6 | 200000 to 227999 | 14,000 | 14,000 | 14 |
| 9372d27 to 82f33f6 | 228000 to 255999 | 14,000 | 14,000 | 4 |
| 4db3d9b, only the themes with long absences | from 1000000 | 1,130 of both kinds | | 3 |

Of the last four, 244331 is [fixed](../bugs/version-before-own-history.md) and 247680 was a mistake of the judge.

Seeds from 3000000 then ran on each new build, and a few hundred from 3800000 and 3900000. A seed's story changes with the build.

| Seeds | What they showed |
|---|---|
| changing 3900062 | A member that had just joined left the unsigned epoch open, and was forged to |
| cunning 3030867 | A first fix of that let a joiner close the epoch before it had the history |
| changing 3018205; scheming 121 at 9da4eeb | Split sets: one mark on a second value was too few, and a sleeper that sealed by itself kept a void value |
| changing 3018350; cunning 3018708 | A correct member never handed over |
| scheming 63 and 189 at 9da4eeb | A gap behind a value that waits showed every member as `behind` |
| cunning 3026045 | A seal waited for an origin that was down, and deliveries stopped |
| changing 3003804; steady 3007674 | [only-holder-runs-out-of-time](../bugs/only-holder-runs-out-of-time.md) |
| cunning 3006637 | An endorsement that a liar had left with one member gave a false `missed` long after |
| scheming 3034124 at ea5b697 | Removed members gave a sleeper a wrong clock, and its versions stayed ahead |

Seeds 4000000 to 4036159 ran on 14 builds from eb18b47 to 8cfbab4. Ten of those 36,160 failed: 3 of 19,200 steady, 1 of 7,680 changing, 2 of 6,400 cunning and 4 of 2,880 scheming.
Scheming seeds find the most for their time, and still find a new bug in about every thousand. One failure of later runs was the judge's: in scheming 4910212 it called a member stuck a
millisecond after its skip, before the sync that lets its program see that. It now allows 0.05 seconds.

On real processes, `chaos controllers` now also removes a member under another model and protocol, and adds it again. That
held for Bracha among four and for `crash:2,uniform` among five.

## Fixes taken out

`testbed/controller/mutants.py` at b61f0fd has 20 more, and CI demands that each is found and that its seed passes with the fix.

| Kind of fault in 0.4.0 | Mutants |
|---|---|
| Forgery through a sealed epoch | `void_keys_forge` |
| A removed member still broadcasts | `removed_member_is_fresh`, `removed_member_fires`, `ahead_never_seals` |
| One frame ends a member; one liar fills a disk | `seal_as_receipt`, `payload_leak` |
| Split sets | `nothing_is_carried`, `too_few_witnesses` |
| A seal comes too early | `new_member_seals`, `blip_seals` |
| Catch-up | `never_skips`, `blip_skips`, `pruned_values_have_no_witness`, `skip_breaks_order`, `missed_undercounts`, `missed_overcounts` |
| Output is marked handled too early | `handled_too_early` |
| A flipped bit; false health | `rot_is_served`, `stuck_shows_up`, `new_member_is_up_early` |

Those cover every row of rank 1 of release 0.4.0. The other bugs of rank 1 were then planted one by one, against 150 changing and 150 cunning
seeds. Of nine, only two were found. So `--kind scheming` (`testbed/controller/schemes.py` at b61f0fd) has liars that follow a plan through a change.

| Bug | Mutant | Ordinary seeds | Seeds of its own plan or theme that fail |
|---|---|---|---|
| [other-value-after-seal](../bugs/other-value-after-seal.md) | `sleeper_keeps_other_value` | Blind | 5 of 120 |
| [false-skip-after-seal](../bugs/false-skip-after-seal.md) | `void_keys_make_a_skip` | Found | 4 of 100 |
| [gap-told-to-one](../bugs/gap-told-to-one.md) | `gap_told_to_one` | Blind | 9 of 120 |
| [parcel-lands-at-one](../bugs/parcel-lands-at-one.md) | `parcel_lands_at_one` | Blind | 4 of 120 |
| [pruned-slot-hides-parcel](../bugs/pruned-slot-hides-parcel.md) | `pruned_slot_hides_parcel` | Blind | 17 of 120 |
| [answers-evict-correct-lines](../bugs/answers-evict-correct-lines.md) | `answers_evict_lines` | Blind | 2 of 120 |
| [grown-group-never-delivers](../bugs/grown-group-never-delivers.md) | `history_is_outgrown` | Blind | 4 of 100 |
| A parcel that was kept as a vote | `parcel_kept_as_vote` | Found | 2 of 120 |
| [liar-opens-streams](../bugs/liar-opens-streams.md) | `lone_word_opens_streams` | Not tried | 4 of 4 |
| [liar-overflows-missed](../bugs/liar-overflows-missed.md) | `missed_overflows` | Not tried | 3 of 4 |
| [refused-position-accepted-later](../bugs/refused-position-accepted-later.md) | `void_position_accepted` | It had no check | 2 of 24 |
| [one-wrong-clock-spreads](../bugs/one-wrong-clock-spreads.md) | `one_clock_spreads` | It had no check | 22 of 285 |
| [closed-epoch-wakes-nothing](../bugs/closed-epoch-wakes-nothing.md) | By hand | Not tried | 1 of 400 |
| [uncarried-history](../bugs/uncarried-history.md) | By hand | Blind | **None** of 100 |
| [closed-unsigned-epoch](../bugs/closed-unsigned-epoch.md) | By hand | Not tried | **None** of 460 |
| [unequal-histories](../bugs/unequal-histories.md), without summaries | By hand | Not tried | **None** of 8 |

The scripted tests of the first and last of those three fail with their plants. That of the second was not shown to.
[carry-lane-waits-for-itself](../bugs/carry-lane-waits-for-itself.md) fails the seed that found it. A sealed epoch that runs on is planted only on real processes.
`testbed/controller/gaps.pml` at b61f0fd now lets claims rise, and finds [rising-gap-silences-endorser](../bugs/rising-gap-silences-endorser.md). No run has a liar that keeps that up.

`check_clocks` counts the answers that reach a start in time, on the wire, and n - f members at any rate. It finds `versions_settled_early` in 33 of 285 seeds.

Converted folders, pipes, output files and files read halfway through a copy lie outside the machine, and are not simulated. The
simulated disk only stands in for the real one's checksums. Several mutants went unseen at first, which showed gaps in the runs: no member
kept an older history than the rest, and a sleeper never woke among enough removed members to recover.

## The earlier easings

| Easing | Verdict |
|---|---|
| A lost disk stays a fault until that member and each correct one show each other as `up` (eddd5cb) | Upheld: it is the manual's rule. It rested on `up` being true, which nothing judged. That is judged now. |
| Order by version is not demanded after a lost disk with a wrong clock (4a1270a, a543277) | It hides a real fault, [lost-disk-wrong-clock](../bugs/lost-disk-wrong-clock.md), which is fixed as far as it can be. The judge fails a version that is older than its life by the peers' true clocks, and counts the runs that show the rest. |
| Settings are compared by origin (51db353) | It hides [liars-clock](../bugs/liars-clock.md), which has a failing test. The rest of that change was stricter. |
| Health need not know what only a lost disk had (07825e6) | Upheld. |
| A longer wait after `missed`; `late` from an origin that is still faulty (2aa3a77) | The second is the manual's rule. The first covered for a judge that went by counts, and which excused everything after a `missed`. It now goes by ids. |
| No timing of slow uplinks with few slots (540815e) | Had been undone (57097b0). The other half, about n <= 2f, is the manual's rule. |
| No test that health is silent about values that nobody will deliver (65481f4) | Nothing is hidden. It has two scripted successors in test_lost_disks.py, and every run ends with no warning. |
| No test that a new witness is asked before a skip (65481f4) | That was a gap: no judge saw a needless skip. The first row of the table above closes it. |
| The live test of a lost machine (298226e) | Stricter. |
| The test of resets counts votes as they arrive (5b86b05) | Upheld. A finished instance keeps no more votes, so the old count cannot hold. All 27 messages of each broadcast must still arrive, and with reports off only they can deliver it. |

## The ported scripts

The twelve files in `journal/bugs/scripts/liars` at b61f0fd differ from their originals in layout, in signing the liar's own values, and
in the liar's saying that it is ready for a seal. No limit or verdict changed. To see that the liars still attack, each ran against
nodes with its fix taken out.

| Script | With the fix taken out |
|---|---|
| `payload_leak`, `removed_liar_fires`, `held_recovering`, `more_liars_split`, `cpu_share`, `slow_source`, `forgery_after_seal` | The bug shows. |
| `two_versions` | It shows with nothing taken out, and is open. |
| `large_flood`, `straggler_old_keys`, `removed_liar_votes` | The bug shows with the plants in `journal/bugs/scripts/liars/planted.py` at b61f0fd. |
