# A second review of the judges and the changed tests

This checks the changes to existing tests, judges and workloads since 35dcdcca, apart from their authors. It follows [the narrower allowances](narrower-allowances.md).

## The controllers' judge

The narrowings are sound, and no new allowance excuses the loss of a confirmed, signed broadcast. Some excuse a wrong order or a repeat.
Ten new allowances were each switched off in turn on 13,000 seeded runs, to see what they let through.

| New allowance | Was the old check wrong? | Verdict |
|---|---|---|
| `confirmed_in_order` counts the model of a certificate to which members go back | In relapses 707, yes: all kept members go back, and see what they saw before. In 910002381, no: a wait for the untold removed member would have kept the order | It hid two confirmed lines that arrived reversed within the newest model, in 3 of 5,000 relapse runs. Since the latest fixes, 910002381 gives the repeat as `replayed`, and a test holds it to the strict check. The earlier group still confirms there, and 707 still has a reversal and a second `delivery` beyond the earlier model |
| `confirmed_comes_once` does the same | As above | Too wide, since old files alone were enough. The origin must now have run the earlier certificate |
| `_may_pass_for_history` | Yes, for a new member | Too wide, since it excused an old member too. A new one must now take the batch first. It still does not ask whether another holder was in reach |
| An unconfirmed line outranks a later run in an earlier group | Yes. In relapses 116 and 910000519 it was an alarm, which cannot wait | Kept. The later line can be confirmed, and the group need not be a pair |
| After a wrong clock, a start may follow an honest set's | Not shown | It decided one run, relapses 910001409, in which neither line was confirmed |
| Unsigned history with too few holders | Yes for relapses 129. Not shown for outages 490001548, where a removed holder still ran | Kept. The second is only a wait. The first lasts, and the judge asks for no report of it |
| A liar's closed line that only liars had | Yes | Kept. It must be reported as `missed` |
| A further reader gets the first one's repeat | Yes | Kept, since `once` judges that repeat |
| Waits for untold members, lost wills and absent holders | Yes | Kept. They cost time, and health must name the member |
| `unconfirmed` with a full memory, or before a new member is dialled | No: another runtime could wait. The first is a documented limit | Kept, since the writer is told and nothing false is confirmed |

The same runs broke the unchanged judge 11 times. Two new kinds are now in `STILL_FAIL`.

## Other tests

| Change | Verdict |
|---|---|
| `test_new_lists.py` for the expected failure in `test_moves.py` | Stricter. The three must not start, and all three moves must be refused |
| `test_reservations.py` | Right. The dropped demand, that a later check count only those present, contradicted the expected failure that now passes |
| The kept dossier | Right. It pins the new gap, and proves the rest as before. A dossier of 0.6.0 now exits with 20 |
| Tasks in turn in `test_bookmark.py` | Right. Its old form looked like a reader that comes in a pause, which needs the other answer. Both cases demand exact lists, and the cost is a repeat |
| `history` in `judge_withdrawals.py` | Equality was wrong, since withdrawn gains leave. Comparing only the last gain was looser than needed: the rest must now also be among the first reading's, in order |
| `no_way_back_for_three.py` | Right. It now gives `--old-folder-is-gone`, which is the fix of its bug |

## The six ports

`send_all_eats_payload` became weaker. Its verdict forgives a loss that comes with an error, and the port no longer takes the restart's error first. With a verdict that forgives no loss, it passes too.
The other five are as strict. `pair_with_liar_model_stalls` also passes if all three lines must be confirmed. `removal_takes_confirmed --pair` has no verdict. `interrupted_rollout_unchanged` was only read.

## Later changes

These came after the review above, and were read apart from their authors.

| Change | Verdict |
|---|---|
| Relapses 910002381 loses its expected failure | Stricter |
| `old-is-silent` is caught by plain seed 281 | As strict. In the old scenario nothing is skipped any more. The seed passes without the mutant, which breaks 2 of the first 600 |
| `totals-are-trusted` patches `window_start` | The same line in its new place |
| `a-skip-undoes-a-delivery` is caught by a scripted run | As strict for that fix. The judge alone does not object to that needless `unconfirmed` |
| The liars serve nothing in `test_a_false_count_does_not_outlive_the_members_that_believed_it` | Stricter. Its new members had never skipped |
| A start with later files is no longer refused in `test_edges.py` | Right, since that was the bug. Rival files are still refused while the member runs |
| `record_programs.py` holds only confirmed lines to their order after a lost folder | That is what the promise says |
| `testbed/ledger/operations.py` | It is new since 0.6.0, and all but one of its changes added faults. `relist` had come to end beside two empty disks in only 22 of 100 seeds. That workload still passed 400 seeds, and the test now runs both |
| `history` in `judge_withdrawals.py` | It has now run, with `--seed 1 --seconds 240 --every 60`. It held 60 times, through 3 withdrawals and 83 faults |

## Allowances that could hide harm

Each of these was narrowed or taken out. `test_allowances.py` has records on both sides of the first four.

| Allowance | Before | Now |
|---|---|---|
| An earlier group had too many faults | No confirmed line was owed | It is owed while one holder runs and its epoch is open, even a removed holder. That shows the wait in relapses 700059099 of its day, which ends when a dead member returns |
| A removed key keeps no share | Any short history or slow link in the run | A member that has had the batch must have a short history |
| A share came after a confirmed line | Whatever its origin had signed | Only what was delivered, or vouched for by a quorum |
| `Member` reads the machine to learn when an origin's word counts | A machine that never took the word could replay for ever | Nothing that is signed after the whole group has rested may be replayed |
| A slow link | It excused the skip of a confirmed line although every history had room | Taken out |
| `_was_skipped_before_a_wait` | An old line before a wait | Taken out. Some sound runs may now be refused |
| After a wrong clock, a start may follow one peer's | For any later line | Not if the later line is confirmed. Relapses 700043767 now fails |

Three changes accept runs that were refused.

| Seeds | The judge now allows | Why |
|---|---|---|
| Relapses 600430968, 620001075 | A `missed` for history from before 0.6.0 whose remaining holders could all be liars | The member cannot take it, and silence is worse. A `missed` while a believed holder is only cut off still fails |
| Outages 910000117, relapses 600430661 | A first start that doubts as it enters its epoch, if its two seconds are over and it has a quorum | Rule 12 says so. The simulator had looked one sync too late |
| Outages 630001082 | An unconfirmed line that outranks a later one, if clocks went back and the earlier group lost too many folders since that line's run began | Only the run's claim protects the order, and both disks that had it were lost under `crash:1` |

These stay. To count them, each was switched off in about 49,000 fresh runs, of which 10,000 restored old files.

| Allowance | Runs that needed it | Why it stays |
|---|---|---|
| An unconfirmed line outranks a confirmed one | 26 within the models | No rule orders two runs that never met. It takes a group of which half may fail, which need not be a pair |
| Confirmed lines come reversed, or twice | 9 and 16, all with old files | The earlier group had more faults than its model allows, and sees no change |
| `has_left_in_vain` | 1 | The manual says to keep the old folder. Without it two disks of a pair are gone |
| A confirmed line waits behind a hole | 2 | It costs time, and health names the member |
| `_may_pass_for_history` | 0 | It concerns only a stolen key's lines. It still does not ask whether another holder was in reach |

## The changes since 2488c30d

These were read apart from their authors, and errors were planted to compare the old form with the new.

| Change | Was the old test wrong? | Does the new one catch as much? |
|---|---|---|
| `missed_has_a_cause` allows for unattested old history | Yes. In both seeds at most one honest holder was left, who could have been a liar, and the manual asks for a report | It did not: only a member's first report was judged, so a rightful one excused all later ones. Each is now judged. A member that takes no old history fails 26 of 36 runs with an upgrade, and a count that is one too high fails both seeds. The old check added only those two seeds, which it refuses without any error too |
| `Member._step` records a doubt in the tick of the entry | Yes. Rule 12 lets a member that is a quorum alone end its wait in that tick | Yes. In 120 runs, a first start that always doubts fails the same 18 under both, and one that does not wait fails the same 7 |
| `order_across_folders` counts losses from the run's start | Yes. Under `crash:1`, two of three folders were lost within 0.3 s, and the third member had only just started | It did not: any earlier loss counted, even if that peer had since heard from the run again. Such a loss now excuses nothing |
| `relay_to_any_address` removes two rules | Yes. Without the relay's rule alone, 500 seeds show no harm | In part. The plant breaks 6 of 100 seeds and its new half alone breaks none, so the harm is the relay's. But the simulator would no longer notice the loss of that rule, so `test_operations.py` now tests it directly |
| `test_retired_reports.py` restarts the member | It asked for more than the manual, which lets members with rival certificates ignore each other | Yes, and it pins the refusal of a running member. It fails if no certificate is ever dropped |
| `test_edges.py` loses a refusal | Yes, it contradicted the test above | Yes. `test_discarding.py` fails if a start drops a certificate for files of the same number, or one that has begun |
| `test_lone_group.py` now expects `unfinished` | Not by the manual of its day, which was then changed. But its input is also that of [paused workers](../bugs/paused-workers-give-none-found.md), where `none-found` is a wrong answer | It pins both sides of the rule. This is a narrower promise, and no fix |
| `test_levelling.py` gives its group an upgrade's first certificate | No | Yes. The old case stays as an expected failure |
| `test_questions.py` uses 2999 for 9999, and `test_layouts.py` answers one more question | The reader now asks in both cases | Yes. `test_spans_and_dates.py` demands the question for 9999 |
| `test_output.py` | No | Stricter. It adds SIGHUP and the whole path |
| Seeds that left `STILL_FAIL` or lost their mark | No | Each still runs in a test |

No further seed fails under the two narrowings, in 536 fresh runs or the 1,500 simulation tests that were run.
One gap stays. A removed holder of old history that has exited counts as gone, even if it left too early. A plant that skipped two of its conditions for leaving broke none of the 36 runs.

## A command that looked 0.54 s fresher

`record_programs.py --n 3 --seed 82` reported that once. A second run was clean: none of 758 commands was dated more than 7 ms after the recorder's stamp, or after the end of its write to a pipe.

The recorder stamps a command before it hands it over, and allows 0.5 s. The node dates a line from its last look at an input without it. So a write that waits at a full pipe, or a recorder that is held up, gives that report although the node keeps its rule.
A script (`journal/bugs/scripts/programs/blocked_write_looks_fresh.py` at 3b2959cd) shows the first on real processes: a command with an expiry of 2 s, whose write waited 4.5 s, came as a `delivery`. With room in the pipe it came as `expired`.
That is the likely cause, but the first run's record was not examined. The recorder's check is unchanged, and it now also notes when each write ended, so another report will tell.
