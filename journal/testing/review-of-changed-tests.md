# A second reading of the tests that changed after 0.4.0

A fault test may be replaced only by one as strict. This reading went by the differences from 4f8a40f to 08c879f, and its reader wrote none of them.
A verdict rests on reading alone unless it names a run.

| What changed | Verdict |
|---|---|
| Seed 50011 of the changing runs, a forgery that was left failing | **It is wider than recorded.** A correct member that joins after the upgrade step can be [forged to](../bugs/unsigned-epoch-stays-open.md). It now has a strict failing test, with a control |
| The ledger's two plants start at other seeds | Upheld. From seed 0 they are caught at 224 and 85, within the old 3,000 |
| `win_without_confirming` also ignores claims | Upheld. Ignoring claims alone fails none of 600 seeds, so the plant is what is caught. No simulated run tests the confirming round by itself now |
| A job that crashes ends in 4 s, not 2 | Eased more than needed. It is 2 s again for three workers. One worker needs 3 s, as it now rests between tries |
| Scripted workers shrink no grown text | Upheld. With that switched on, 9 of 81 tests of closing and scheduling fail. Five show their fixture's 30 messages becoming 28 or another text; the other four were not traced |
| Unfinished live runs, unable workers and `--time 0` no longer end a job | Upheld, since the old tests demanded wrong answers. Such a job now waits as long as the trouble lasts |
| `chaos`: failed syncs, faults of workers, the judge of lost verdicts | Stricter |
| Controller's judge: order of lines that were missed and sent again, or fetched by a new disk | Upheld narrowly. Of 1,036 runs, 3 needed it for another origin's lines, and none for a `delivery`. The two that were traced were at a member that had lost a disk |
| Its three counted bugs | They hide real faults from the seeds' verdicts. Two are open and have failing tests. `own-lines-after-missed` is marked fixed but still only counted, so its return would fail no seed |
| A holder below 64 KiB a second or behind a gap; a removed member's late `confirmed` | These follow from the new design and its manual, and from no promise of 0.4.0. They are costs |
| A removed member's line may be `replayed` a minute after it was accepted | Looser than the manual, which counts from the seal. It can hide a needless `replayed`, and no loss |
| Its other corrections: slow is not stuck, a reset takes time, a quorum of one, more than f lost | Upheld |
| Two liars after the seal; the thief's keys; signed liars; mutants; `lives.pml` | Upheld. The model now lets a liar's parcel add a second value, and demands equal sets |
| Shards' limit of 250, exit code 1, the drills' count, two substations with `crash:1`, new signatures and fields | Upheld: each follows a deliberate change of the product |
| The six ported scripts | Upheld. Each shows its bug on 0.4.0 and behaves now. `upgrade_answers_change` showed in 2 of 3 runs, and its original in 1 of 2. With the original's cells and a worker it behaved once, and once found replicas 1 and 2 not running, which was not traced |
| Promise 13, on revoked tokens | It had been weakened, and is restored. The [hole](../bugs/revoked-token-reads-status.md) is a known issue |
| One version for each broadcast, in the controller's manual | It had been narrowed to correct origins, which [two-versions](../bugs/two-versions.md) does not excuse |
| The seal within five minutes; `confirmed(id)` of a pruned id; `--time 0` without workers | Weaker than in 0.4.0. Each now waits or refuses, where it could lose a broadcast or answer wrongly |
| Earlier: the test of bulk and of vetting (57037b6) | The first is back. The second still tests the loss of a process, but not that both are used |
| Earlier: the rig of `chaos` (226c4f9) | Upheld. The check that remains implies the dropped one, except for verdicts of a withdrawn build |
| Earlier: the judges of `chaos` (8afc1ac, 6147bda, ebd822d, 2cf823b) | Upheld. The last also lengthened the pause between default requests from 0.2 s to 1 s |
| Earlier: the live audit (cc91d6f) and the five restored tests (7ae71df) | The first is upheld: a uniform model still binds a crashed node. Of the second only the reasons were read |
| Earlier: carrying under `crash:4` (d49f59a) | Upheld. The old case gives `none-found` today, rightly: both resized texts of the protocol found fail their proofs |
| Earlier: a forced sweep stops after 0.2 s (f14e27f) | Nothing demanded that any sweep was decided. Now 50 passes and 50 failures must be, for each seed |

Not done: the new tests themselves, and no ported script was run with `--control`. The liars and the live storm are in the last part.

## From 1e52f46 to ea6fd00

Another reader, who wrote none of these changes, read every difference in existing files under `tests` and `testbed`. No test became weaker.

| What changed | Verdict |
|---|---|
| The [test of a flooding peer](../bugs/flood-test-hangs.md) | As strict. The flood, the condition that ends it and the assertion are the same. It watches all of b's connections, so a correct peer that is paused on a later one now fails it too. It passed in one run; the hang was not repeated |
| The judge raises `in order` for `own-lines-after-missed`, which it only counted | Stricter |
| `test_joining_after_upgrade.py` no longer expects a failure with one member down | Stricter |
| The test of a history that cannot be carried shares its setup with a new one | The same steps and assertions |
| The seven other files | They only gain tests |

## From f75fb1c to 47c6d38

A third reader, who wrote none of these changes, read what was changed in existing tests, in `testbed`, in the bugs' scripts and in the live run's audit and stage.

| What changed | Verdict |
|---|---|
| The test of 5 GB a day | **Weaker.** It bounded any searches, and came to cover only long ones. Short ones are back, as an [expected failure](../bugs/short-searches-fill-disks.md) |
| Seeds 51657, 61389 and 61606 were dropped | They pass, and are back |
| Controller's judge: parcels as copies, witnesses by slot, reports on their way | Upheld. In 60 seeds, each of the two mutants of `no needless miss` is caught in the same 8 with and without the last two |
| Its dates of seals and of log entries | Upheld. Any step of a member's clock, even forward, excuses `replayed` of a removed origin's earlier lines, which can hide no loss |
| Its third skip in a row and `check_clocks`; the ledger simulator's stalled caretaker | Stricter. All mutants are caught |
| The live audit's parcels; the stage's timers | Upheld. A forged parcel that all decide is now caught only when its content is delivered. The storm's tests pass, and catch their plant |
| The tests of "no quorum" and of a replaced process moved to real processes | Upheld. Their old forms still fail, since the fixes lie outside the code that they ran. The second starts a new process as the old one; its script uses a true one, and passes |
| A fourth disk; a follower that is behind | Upheld. Their old forms pass too |
| The allowance for slow proofs now applies to shards; the drills' `ring`; the searches' screens; the rest | Upheld, or stricter |
| The 25 expected failures in the changed files | Each fails, and none that was removed or reworded hides its bug |

What the first reading left:

| What | Verdict |
|---|---|
| `straggler_old_keys`, `removed_liar_votes`, `large_flood` | Unchanged, each shows its bug with its plant (`journal/bugs/scripts/liars/planted.py` at b61f0fd), and behaves without. So does `--leaked` with the plant. `large_flood` showed in 3 of 3 runs |
| The spamming liar; the live storm's order | Upheld. The trial waits until the spam has arrived. The drills are judged before any clock runs |
| The simulator's liars and tricks | **A gap.** They never falsify `Last` or `Summary`, a parcel's `rival` or `doubled`, or the new fields of `Hello`, `Past` and `Status`. With all but `rival` and `arrivals` falsified by hand, 1,270 seeds passed, and 792 of them held such a lie |
| `replication.pml` | A resumed life is a pause in it, and a caretaker an ordinary leader. It lacked invited disks, and now has them, with a plant. It leaves out an old disk that is named as a fourth and ranks among the first three |
| `lives.pml` | It matches the rules that it has. It has no pruning, unsigned epoch or void keys, so only the simulator covers `doubled` parcels, the pause and values that are given back |

Of the bugs that are said to have no fix, these arguments fall short. The others hold.

| Bug | Why |
|---|---|
| [false-first-start](../bugs/false-first-start.md) | The two runs show that the line must come, not that it must be a `delivery`. Until every peer has answered, what is older than the start could be `replayed` |
| [own-lines-after-missed](../bugs/own-lines-after-missed.md) | The origin knows which lines it skips and sends again, so it could hold back its later ones from its own program |
| [stolen-old-key](../bugs/stolen-old-key.md) | The two runs need a crash model or a removal. From liars to liars, a fix is only unbuilt |
| [restored-rollout](../bugs/restored-rollout.md) | A folder that was put back from files has other times of birth, by which `attest` already knows a copy |
| [revoked-token-reads-status](../bugs/revoked-token-reads-status.md) | It is a choice of availability. Refusing `whoami` without a quorum would give no wrong answer |

## From 47c6d38 to 3464c89

A fourth reader, who wrote none of these changes, read what was changed in existing tests, in `testbed`, in `chaos` and in the bugs' scripts.
The corrections for seeds 206183 and 224732 are upheld in the part above.

| What changed | Verdict |
|---|---|
| `check_clocks` asks only of lives that over half of the group had answered | **Weaker.** It counts the answers at the moment that the member chooses to settle its versions. With a plant that settles them before any answer, its old form fails 31 of 285 seeds and its new form none. Other checks fail 3 of those seeds |
| The rule that it follows | **It leaves more of [lost-disk-wrong-clock](../bugs/lost-disk-wrong-clock.md) open.** With three of seven or eight members down, the older setting wins, though the first clock was true and every running peer has answered. The earlier rule got that right, and [spread a wrong clock](../bugs/one-wrong-clock-spreads.md). The manual allows it, and no test shows it |
| Settings while some members are away (seed 247680) | Upheld. Sets were already compared that way, and both are compared again once all are back |
| Planted runs of `chaos` stop at their symptom | Upheld. Each symptom needs the final reading or a lost verdict that is taken for new, so a history that is cut short cannot fake one. A run that stops early no longer showed that `chaos` itself ends on a broken cluster. Each plant now has a second run, to its end, with 20 s of patience. With 180 s the five took 22 to 660 s, and all ended |
| A partial cut's patience starts again | Upheld. Only the end of a job that the cut met restarts it, once for each, so a stranded job still fails the run. It is laxer on time: each such job may add one patience |
| The other judges and faults of `chaos` | Stricter, or the same. The main test runs it without `--only` again, which showed [an error in a log](../bugs/abandoned-handshake-logs-error.md). `chaos controllers` no longer has the tested model in a group's first epoch |
| `too_large_check_never_ends` waits 750 s, not 150 | **Laxer on time.** It still catches a check that never ends. The ten minutes are in the manual, and are a cost of the fix |
| The test of 5 GB a day | **Slightly weaker.** It covers short searches again, but counts only the second day. Each worker may sample 512 KiB ahead, so the bound for a first day is 4.6 GB with 500 workers and 5.4 GB with 2,000. It now counts both days, from 6 to 2,000 workers, and more than 500 share their bursts |
| `replication.pml` | Upheld. Without invitations its assertions and state counts are the same. With them, a view may be used again only if no disk holds its entry |
| Hosts that do not stay; the count of workers; CPU time before shards; a peer's wrong clock; an origin's own lines | Upheld, or stricter |
| `shortage_of_hosts_is_the_verdict` asks a larger check | Its verdict is the same. It was not run |

At 3464c89, `machine/lone_word.py` let two liars among seven split the group for as long as one kept raising its claim at one endorser during
every sync. That endorser then told nobody, not even what it had saved before. `gaps.pml` cannot show this, since its claims never rise.
Commit 0901375 fixes it, and was read too. It changes no existing test, and the test of the split (`tests/controller/test_rising_gap.py` at b61f0fd) fails without it.

## From 2858177 to 8cfbab4

A fifth reader, who wrote none of these changes, read what was changed in existing tests, in `testbed`, in `benchmarks` and in `chaos`. No existing script of a bug changed.
The old forms of the six tests marked * were run on the new code.

| What changed | Verdict |
|---|---|
| A `missed` without an origin, in the controller's judge | **It had become weaker**, when a liar's mark came to cause one: any such event excused every line. Since e912cb9 only a gap in the member's own disk does |
| `test_parcels.py` * counts such an event too | As strict on the total. Plants that count 0 or 2 both fail it. It no longer demands that the liar is named, for which a mark gives no proof |
| `check_clocks`; `a void position`; `gaps.pml`; the new mutants | Stricter. The plant that the last reading found uncaught is now a mutant |
| A later stream that repeats what was skipped * | Stricter. Its old form passes too, and a plant that waits only for earlier streams fails both new cases |
| Positions without a gap * | Laxer after a crash, and rightly: no release promised it, and the jump keeps a lost disk's position void. The test now demands the jump, and no gap after a clean stop |
| An urgent line passes a full window * | Upheld. The old form demanded answers out of the lines' order. The new one also demands that the alarm overtakes, and that versions follow the lines |
| "Replaces the retired N-0" * | Upheld. N-0 is a counted row, so the old answer was a wrong size. `test_mentions.py` has that case |
| The test of 5 GB a day * | Stricter. Its old form passes too |
| `test_open_seeds.py` is gone | Its four seeds pass. Two are plain cases now. Seed 210263 passes only because its story changed: [its bug](../bugs/gap-before-handover.md) is open, and has strict failing tests |
| `chaos controllers` begins with the tested model, and replaces a member | Stricter. The later rounds draw the same faults, and the history grows only by the added round. The removed member is gone before any liar acts. No run now grows a group straight from its first epoch |
| The other runs of `chaos` | Stricter |
| The filter that hides [one more record of uvloop](../bugs/abandoned-handshake-logs-error.md) | Upheld. It needs two of uvloop's own frames, which a callback of the product does not have: one that raised the same error was still logged. It is not limited to handshakes, but elsewhere too it can hide only a write to a closed socket |
| A replica whose own state takes the room | Upheld. On the old fake disk, deleting the state could not have made room |
| The ledger's simulator starts lives from their floor, and empties disks | Stricter. It never puts an old log under a later floor, and so missed [a bug](../bugs/old-log-under-a-floor.md). It ends each run with all five up, and so missed [another](../bugs/no-room-for-a-copy.md) |
| The plant `canonical-prunes-a-tie`, rewritten for the new search | Upheld. Seven tests fail with it |
| The test of a line that waits across a removal | A later fix to clocks had left it passing without its own. It now fails without that again |
| In the test of clocks after a removal, the removed member keeps its files | Upheld. It still fails without its fix |
| Even shares; the mocks of loans and proofs; the starved check; reserved ports; renamed fields | The same, or stricter |

The [new search for keys](../bugs/key-depends-on-spelling.md) was compared with 0.4.0 on 1,929 random symmetric files of up to 31 roles. No key differed, none was newly refused, and 11 gained one.
`export` refused a saved key that is past today's bound, and now takes it.

Read last, by a third reader: the controller's judge lets a skip count as progress for 50 ms, until its events are synced, which hides no stall. The ledger's simulator resumes an emptied
replica's life as the product does, with the same checks.

## From 8cfbab4 to 6c398d3

A sixth reader, who wrote none of these changes, read what was changed in existing tests, in `testbed` and in `chaos`. No existing script of a bug changed.

| What changed | Verdict |
|---|---|
| The test of a copied folder waits for `floor` | **Weaker.** The race that it removed is a real loss: a copy that leaves `floor` in place [passes `attest`](../bugs/attest-old-disk.md). That case is back, as an expected failure |
| A follower that is far behind may have a longer log | **Slightly weaker**, since any entry could follow the head. Now only an election's may. It passed 20 of 20 runs beside load |
| [Reads on disks that take no byte](../bugs/full-disk-test-waits-for-a-leader.md) | As strict. It failed as expected in 20 of 20 runs beside load, and its read succeeds if the disks are not filled |
| Only replica 1 stands, in the tests of stalls and of a rotten disk | Upheld. The rule ends before each election that is tested. With a plant that calls every replica fit, all six cases of electing and handing over fail. Nothing tests a leader that stops applying before it is behind |
| Tests wait for a leader before they name it | Upheld. The one that asserted a leader has just had its reads answered |
| The controller's judge counts a line that is confirmed again as sent twice | Laxer, and rightly: it has two slots. In 241 seeds that freed 3 of 5,757 lines, each in a later epoch. `missed_overcounts` is still caught. The judge takes the product's word that the repeat was needed, but a plant that repeats lines needlessly fails six cases of `test_stranded.py` |
| The counted clock of `test_polish.py` | As strict. The old and new forms both fail if no edit is accepted, and both pass without annealing |
| `chaos` waits until its clients have seen each replica | As strict. Faults, seeds and judge are the same, and a wait that runs out fails the run. Its test fails without it |
| `test_old_disks.py` silences the method where it now is | The same, and it now fails if the method moves again |
| The test of a line that waits across a removal | Upheld. It fails without its fix |
| A footer "Group 1 is fine but group 3 must survive 2 liars" now flags group 2 too | Upheld. The list is still exact, and the change can only hold back an answer |
| Earlier: the port of `next_winner_never_run` | Upheld. It has the same condition, for four sizes and not seven, and waits 60 s and not 40. It also demands that a winner was replaced. It shows the bug on 0.4.0, and behaves there with `--control`, and now |
| `replication.pml` and the ledger's simulator resume a life that is catching up; the exit on a full disk; marks of expected failures that were taken off; shared set-ups | Stricter, or the same |

Each new test asserts something. The new ones on real processes, of input, loans, manifests and new addresses, passed five runs beside load.

A seventh reader upheld that reader's two edits, and the test that [finds a coordinator by its pid file](../bugs/test-names-a-process-that-has-ended.md).
