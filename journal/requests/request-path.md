# What a request waits for

## The problem

On an idle 32-worker cluster, release `429ed82` answered a tight request in a median of 0.12 to 0.15 s, slower than
[the baseline](../testing/baseline.md)'s 0.10 to 0.11 s. I guessed at one slow step, and stamped the time at each hand-over in a private copy.

| Milliseconds from the client's call, medians, shared machine | 4 workers, 10 requests | 32 workers, 5 requests |
|---|---|---|
| Request saved | 9 | 11 |
| The winning worker has its order | 14 | 13 |
| Its searcher is set up | 18 | 18 |
| It has a winner | 60 | 45 |
| A forked child has checked and re-checked it | 83 | 72 |
| The client has the answer | 94 | 112 |

Two things stood out. A proof took 23 to 27 ms, of which the two checkers needed about 5: the rest was the fork and its page faults.
And eight times the workers found the winner 15 ms sooner, only to deliver it 18 ms later. Others won too before the news reached
them, and their batches and proofs queued at the ledger's leader, in front of the reply, on cores that the searches filled.

Tracing the baseline and the release side by side did not find the commit that cost the 30 ms: on a busy machine their steps differed
by less than the noise. Both have these two waits, so I removed the waits instead.

## What changed

| Wait | Options | Chosen |
|---|---|---|
| The fork | Keep a child ready; prove in the worker | In the worker, for 0.1 s, then in a child as before. A ready child doubles a worker's memory. An engineer's file still always gets a child |
| A batch saved just ahead of the proof, so that the learner got the winner's note | Keep it; send the note with the proof | With the proof: one commit instead of two |
| The winner's second exhaustive check | Keep it; trust the search's verdict; witness the first | Witness. The worker hands the search a checker that notes each protocol it passed, and matches the parsed text against those. Trusting the search would let one of its bugs pair a pass with the wrong text |
| Many winners at once | Fewer workers at first; stop the others at the first winner | Both, below |
| Saving the request before any worker hears of it, 7 ms | Start the search meanwhile | Left. Every request that the ledger can answer would start a search for nothing |

The second check took about a millisecond, but it was half of a burst's repeated checks: 56 of about 109 in one traced burst of 1,448.
Without it, the same burst on 24 busy workers repeated 2.6 to 3.0% instead of 5.5 to 7.7%.

## How many workers at first

`benchmarks/alternatives/scheduling.py`, three rounds of ten requests on a quiet machine with 32 workers.

| Design | Median, ms | Worst, ms |
|---|---|---|
| 4 at first | 58, 61, 61 | 175, 145, 111 |
| **8 at first** | 63, 61, 53 | 122, 136, 79 |
| 16 at first | 54, 61, 64 | 154, 142, 158 |
| 16, and the others search on during the proof (`no-truce`) | 67, 65, 67 | 121, 141, 179 |

The differences are small, and ten requests are few. Eight had the lowest worst wait in two rounds of three, and leaves the most to
other requests. Earlier, with a search half as fast, all 32 at once gave medians of 73, 101 and 81 ms against 78, 74 and 84 for 16.
So on 32 workers the cap is worth little. It is there for 500, where every winner's proof costs the leader about 2 ms.

The truce was worth 3 to 13 ms of the median in all three rounds, and 2 to 6 ms in the three earlier ones. It did nothing for a burst.

## The burst is no longer the search

With the search at a median of 30 ms, 180 requests at once spend their time in the coordinator and the leader: about 0.6 CPU-seconds each,
and about a quarter of that in `send`. A submit that waits now follows the request from before it is saved, so it needs no read afterwards.
Spreading clients over both coordinators would halve the first. It was not done, because the standby's progress is half a second old.

## The first request's page faults

A worker's first search and re-check took about 3,400 page faults, and 66 ms where the same work took 41 ms the second time. Rehearsing in the parent
before it forks did not help, since the child still copies each page that it writes. Each worker now rehearses for itself if it is idle after joining, and the C library
keeps its heap. On a quiet machine the median of five requests was 54 to 63 ms against 67 to 82 (`no-rehearsal`), and the worst 69 to 100 ms against 93 to 114.

What remains, in medians: 5 ms to save the request, 8 to give it out and set it up, 12 to 15 to search (20 to 47 at worst), 8 to re-check and 10 to save the proof.
Four, sixteen or all 32 workers at first were no better than eight. Up to eight proofs of one answer reach the leader together, and the first then takes
13 to 17 ms. Holding the later ones back for 20 ms changed nothing in 22 pairs (means of 58 and 57 ms), and was not kept.

**Against the release the idle wait did not improve**: [see the figures](bursts.md#against-the-release). The rehearsal's gain does not show there, and I did not find why.

`rbfoundry audit` took 11 s for 4,008 verdicts on four workers. Nine tenths of its 8 ms a verdict is the re-checker, so the cluster has nothing to save there.

## A third look

| Milliseconds, medians of 15 traced requests, quiet machine, 32 workers | `214837d` with the new order | `b82fc95` |
|---|---|---|
| Until the request is saved | 7 | 6 |
| Until a worker has set it up | 7 | 5 |
| Until a winner, with its exhaustive check | 14 | 14 |
| Until its re-check is done | 4 | 4 |
| Until the proof is saved and the client has it | 12 | 12 |

Only the set-up had work to remove: each search decoded the weights and worked out its odds again. Untraced, the mean of 50 requests went from 66 to 60 ms, and the worst stayed at 97 to 98.
Four or 20 workers at first gave means of 66 and 69 ms against 65 for eight. Traced requests took about 18 ms less than untraced ones on that machine, both times, and I did not find why.
On another machine the two were alike.
