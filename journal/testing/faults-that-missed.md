# Faults that missed their mark

## The problem

A fault test that passes says nothing unless its fault struck. On two cores one planted bug was caught for the wrong reason, and five tests
had become weaker than in 0.3.0. Looking into each showed the same thing several times: the fault had been aimed by a stand-in, and nothing checked that it hit.

## Acknowledging at two replicas

The test cuts the leader off with one follower, and expects a lost verdict. Once it got only a lost request.

A fault waited for 40 new entries in the log, which leases and requests supply within a second of the start. In a kept run on two cores the cut came 0.4 s after the
writers' first call. I had guessed that the cut-off leader would take writes for the 2.4 s until it gives up. It stops after 0.4 s, when no quorum has answered it.

| `--only cut-minority` with the bug planted, on two busy cores | Verdicts lost in each cut |
|---|---|
| One cut, once the log has grown | 70, 70, 8, 65, 2, and 0 in the run that failed |
| Three cuts, each as new verdicts are acknowledged, with the leader looked up again | 1, 19 and 22; 29, 44 and 33 |

So few runs do not prove the difference, and one cut still came close to missing, which is why there are three. Every fault of the ledger now waits for such an acknowledgement.
Accepting the lost request as the symptom would have been easier, and would have left the judge of lost verdicts without this test.

The same tests took minutes on two cores, and nothing hung. Faults of workers aim at a running sharded check, and went on until one such check had a verdict. On a slow
machine each fault sent the check back to its start: one needed 79 s, and lost 3.3 million states on the way. For a time a check that had been hit was left in peace, which hid [lost progress](../bugs/director-loss-restarts.md). The five planted tests
take 80 to 150 s each on two cores that others were using too.

One of them often takes 180 s more. With voting before recovery planted, the cluster may never come to rest, and the recorder rightly waits out its patience. In the run that I
traced, a search went on that no client was waiting for, as a lost cancel would cause. I had blamed the plant's effect on blank disks, but a narrower plant did the same, so it is unchanged.

## The five weaker tests

| Test | What I found | Now |
|---|---|---|
| A rotten footer in a running leader | Dropped after it once gave no warning. That is no bug. With three files in level 0, the snapshot's flush starts a compaction, which reads the file through the open table and replaces it. It happened in 5 of 11 tries, and the data was whole each time | Compaction is off in that case |
| Each instance of the live storm is finished | It cannot be demanded of an ordinary run: in 3 of 112, a member had fetched a value, or waited for its timer to do so, after the others had closed the slot | A test holds the progress reports back until the clocks run. Every instance was then finished in all runs, and a runtime that does not resend its votes is caught |
| A peer that passes a flood on is not slowed | Eleven controllers in one process share one core, so none could use up its share there. And nothing tested the pacing that this rests on | In the simulator, a correct peer passes on at most 1,200 of a liar's 5,000 broadcasts a second. With pacing taken out it passes on over 2,000 |
| A vetting process is lost | | The next commands come after each of five stages of noticing |
| A command that needs no cluster leaves nothing behind | | As before |

## Two attacks that did nothing

**The spam was silent on separate machines.** The liar keeps eight broadcasts ahead, and counted all its open ones. There the attacks come in turn, and the one before
leaves 20 broadcasts behind a hole. So it sent nothing, and still announced the attack. A run on one machine starts a new liar for each attack, and so never showed it.

**A liar's broadcasts were never deliveries.** A member that has restarted without its position calls everything `replayed` until a value names its new life, and the liar named none.
Whether the judge ever saw a liar's `delivery` depended on the seed sparing one member. A change in the order of the draws exposed it. The liar now greets every life.

## The simulator's judge

Four of its corrections had had no second reader. Three hold against the manual: a disk lost beside f liars is a fault too many, health cannot know what only a lost disk had,
and a count in `missed` may hide more. The fourth left out the trial on slow uplinks for members with up to 8 slots. All 119 such groups pass it now, so the exception is gone.

One more was needed. A replaced member was counted as well again by its own health, though it cannot know what it lacks of an epoch that it never had. It now stays one of the
f faults until every correct member shows it as up, and the manual says so.

## What is newly judged

**Retraction.** One client's real winner is contradicted early in each run, and its request is read through all the faults that follow. Only one is, because each dispute makes the
learner start again, which hides its slips. My first version made the learner's last restart wait until the ledger showed the retraction. A planted bug lost the dispute, and the run waited out its whole
patience. A test must not rest on the memory of what it tests, so it now looks in the history.

**Resizing under several models.** A new node may always deliver on the word of f+1 out of 2f+1 old ones: one of those is correct, so all correct old nodes deliver, and then f+1 correct ones tell it.
That costs 2f+1 messages and one step, under any set of models, and the judge now demands it wherever the cheaper construction does not apply.

The workers' real build is withdrawn only [at the end of a run](chaos-partial-cuts.md), since they then get no more work.

## Less code

The rig had struck pauses, cuts, full disks and clock jumps in three places, and had two programs for a controller's pipes. Each is now written once. That and smaller
merges took about 330 lines out of 5,200, and the new judges put about 120 back. I found nothing larger to delete that would not lose a check. The model of a power loss beside the real one, and the
counts of noticed faults beside the listed ones, each serve a case that the other cannot.
