# From 50 worker machines to 462

## The problem

The targets were seven times the work of 50 machines from 500, a million distinct verdicts a minute, and under 5% of checks repeated.
The release had never run on separate workers, and 500 simulated ones saved about 9,000 verdicts a second.

## Repeats

Fifty searchers on one request for 3 s, with no keys shared, repeated 10 to 29% of their checks, over four requests. From the times of those checks:

| Had every key reached every worker after | 0.1 s | 0.5 s | 1 s |
|---|---|---|---|
| All keys | 1.3 to 3.5% | 4.9 to 10.9% | 7.5 to 17.1% |
| Only those that came up twice, which was about all that the release had room for | 5.2 to 10.7% | 7.6 to 16.9% | 9.0 to 21.3% |

| Option | Verdict |
|---|---|
| Pass on all keys, whole | About 115 MB a second from one coordinator. No |
| Let a worker check only keys that hash to it | No gain. Fewer workers may check a key, but each is as much likelier to |
| Claim each key at the coordinator before checking it | Exact, and cheap centrally. But the check comes a heartbeat later, when the search has left that parent behind. Not built |
| **Pass on 36 bits of every key, four times a second** | A clash skips one candidate. `benchmarks/repeats.py` gave 2.8 to 4.8%, and 4.2 to 7.5% once the search tried small groups too |

On the machines it was 0.7 to 0.9%, with a later search that picks rarer candidates to check, and fewer checks for the reason below.

## A ledger that cannot keep up

Fifty workers save about 9,000 verdicts a minute each, so 462 would offer over 4 million. One leader takes about 1.2 million on these machines.
In the release a worker stopped searching at 2,048 unsaved verdicts, so the ledger would have capped the search too. But nearly all of
those checks are optional audits. So a worker now audits a fifth less after each slow save, and a little more after each quick one.

| `rate`, separate machines | 50 workers, 20 s | 462 workers, 30 s | Ratio of the middle runs |
|---|---|---|---|
| Candidates a second, millions | 4.91, 4.79, 4.88 | 57.9, 55.7, 56.1 | 11.5 |
| Distinct verdicts a minute, thousands | 476, 424, 464 | 1,248, 1,124, 1,304 | 2.7 |

The first ratio is above 462/50 because time that went to audits now goes to candidates. **If work means saved verdicts, the target of seven is missed.**
The leader's loop was full, with about two fifths of it applying commands and a fifth sending, while its followers used a third of a core.
We guessed that more would need the verdicts split over several logs ([it did not](five-hundred-machines.md)). They are facts about keys, so that is possible, but the learner's one order and the disputes would have to follow.

The first run at 462 gave 938,000 and 49.0 million. It was 20 s long, like those at 50, and like them it began with workers that still held
the last run's leases, so each lost its first batch and started its search again. The later ones began after a 1.2 s search under another fault model.

## What I had not expected

- The coordinator was never the limit: 54% of a core, and no false takeover in any run.
- The burst of 200 requests was slower than on one machine, and 0.6 to 0.8 s of its median passed before a request reached the ledger.
  Engineers' connections use TLS only off loopback, so no local benchmark had paid for a handshake. Measured afterwards, each cost the coordinator
  3.7 ms on the system's preferred curve, and costs 0.6 ms on P-256. The burst was not run again on the machines.
- Of 560 machines asked for, 412 came, which is why the figure is 462 and not 500.

## Before the machines

`benchmarks/crowd.py` runs 500 real workers whose searches are replaced by a sleep. On a quiet machine it saved 1.40 to 1.42 million verdicts a minute,
close to what the machines then did. It showed the learner 37,000 to 55,000 verdicts behind after 10 s while idle a fifth of the time, since it waited for
all its pages before reading any. Reading them as they come, it was at most 1,500 behind on the machines.
