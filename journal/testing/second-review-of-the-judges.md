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
