# The second reading of the tests that changed in 0.10

A test or judge that is replaced must be as strict as before, and somebody who did not write the change must check that.
This review read every test and judge that lost lines since 0.9.0 (cc80bdd0). It found no wrong answer of the product.
"Fails if" names a temporary change to the source under which the test was seen to fail.

## Tests that had become weaker, and were mended

| Test | What was lost | Now | Fails if |
|---|---|---|---|
| `test_scans`: equal scans | It allowed four answers in place of one | Exactly one call, and each answer from a different follower | a scan makes a second call |
| `test_scans`: turns | Its mock had 3 engineers for 16 places, and passed with the rotation removed | The old assertion is back on real replicas, with one place | engineers do not rotate |
| `test_vetting`: sharing | It no longer demanded that the paused peer was asked, or that other processes did the work | Both are back | (not mutated) |
| `test_vetting`: a backlog that yields | It was removed with the leader's lending | A follower's backlog leaves the leader a process for urgent commands | no process is set aside |
| `test_vetting`: what enters the log | Its successor in `test_lanes` begins below the intake | A test of which lane each kind of command gets | `yields` is ignored |
| Tokens under a backlog | Its limit rose from 0.2 s to 60 s, so that rare reads would pass | 0.2 s again and the real revocation time, on a clock that only the scheduler's steps move | revocations are read every 3 s |
| A check whose processes are all killed | Nothing showed that real checkpoints can still be erased | They outlast the search, and a restarted host lists and erases them all | a host forgets its jobs at a start |
| `test_memory` | Only three of its six seeds still had withdrawals, restores and violations | Six have them again | stale values are kept |
| An alarm and closed connections | The alarm could get in before the bound was reached | The incident comes first, and then the alarm | nothing makes way at the bound |

## New tests that could pass or fail by luck

- **A live run that stands still.** The test adopted no `Pace`, so the run's processes were watched by another one than the one that was asked. Any slow run counted as still.
  It now adopts one, and counts from the runner's start. It fails if the run is never given up, if its processes are not ended, or if the patience does not double.
  A second test, on a false clock, shows that a long run which computes is kept. It fails if every long run is given up, or if the runner is not watched.
- **A stalled worker.** One sleep of 10 ms could end before the timer that it waited for. It now lets the loop turn ten times.
- **Alarms among closed connections.** Forty calls for health had 5 s each. They now have the rig's usual patience. The alarm keeps its 5 s.

## A blind spot of the streams judge

The judge forgot a named reader's last position at each visit, as it did in 0.9.0, so it could not see [positions fall](../bugs/named-positions-fall.md).
It now demands that each new event lies above every position that its folder has given that reader. `test_named_positions.py` plants the bug, and the judge finds it.
The seeds' readers finish every event, so only that written run reaches the case.

## Changes that are as strict as before

| Test or judge | Verdict |
|---|---|
| A busy follower's answer | `test_homes` asserts it in every case. It fails if a second attempt cancels the first |
| `missed._is_cut_off_by_force` | Stricter. It needs an absent call of the gap's epoch, as before. Calls of epoch 0 count only toward the new bound on the gap's size |
| The judge's `events`, `order`, `progress` and labels | Stricter. The one new excuse replaces a wider exemption |
| A single request's live run | The same assertion. It fails if batches' jobs are not marked as such |
| `test_limits` | A page's bound is tighter. It fails if closed requests are not reported, or if old changes are never dropped |
| Shared live runs | They fail if the key has names, lacks places or lacks fault models, if a report is not renamed, or if a single request does not take the run from a batch |
| Dossiers that cite a shared run | They fail if the links, the places or the whole design are not compared |
| A waiting task; a large reply; readers who share round trips | The former expected failures, with the same or tighter bounds |
| `test_shard_losses`, `test_checkpoints` | Checkpoints now outlast the search by design, and their erasure is asserted step by step |
| The dripping relay; the cases of crash loops, votes and receipts | The dripping test is the same. Every removed case has a successor for its subject, but the bodies of those on receipts were not compared |
| A limit that is not finite in a batch | It is now that question's refusal, which `test_client_mistakes` asserts |
| Rollout guards, `--close`, upgrades, wire and row tables, garbage, holds, annealers, `test_socket`, `test_programs` | More cases, new names or the design's new exact values |

## What stays looser

- `test_costs.py` allows `mixed-9` an intent for each vote, where it allowed one for each member. That is the recorded cost of saving each vote.
- The mutant "it votes in an ended epoch without liars" is now caught by another case than `a_straggler_does_not_deliver_alone`, which remains.
- The plant "forgetting the other tariffs" has moved. A test shows that it matches the source, but its chaos run was not repeated in this review.
- `test_followers.py` counts on real replicas, and assumes that the leader does not change within one test's calls.
