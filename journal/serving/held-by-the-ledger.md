# Who holds a waiting call, and what a first answer loads

## The problems

`--first` on a running cluster took 50 ms where 0.3.0 took 35. From an empty folder it took 269 ms longer than 0.3.0, where 250 is allowed. And requests that the
ledger answers reached 3,550 to 4,010 a second, against a target of 5,000.

## The waiting call

A trace of every call between the processes gave about 4 ms to save the request, 3 to hand it to workers, 20 to 25 to search, 11 to prove, and 8 to save the proof. Then the
coordinator heard of the change and read the request again, which took another round among the replicas. I had suspected the leader's vetting of the proof, but that is 1 ms.

| Option | |
|---|---|
| The coordinator follows the changes, and reads again (before) | One more round, behind the followers' work on that same write |
| Send each closed request's view with the changes | Every coordinator gets 4 kB for each, whether or not anyone waits there |
| **The ledger holds the read until the request's row changes** | It already does that for the coordinators and the learner. 45 lines less |

These are medians of 25 requests, each sent to three clusters of 6 workers in random order, on a busy machine. The ledger's own timestamps divide the wait.

| | Until the request is logged | Until the proof is logged | Until the client has it |
|---|---|---|---|
| 0.3.0 | 3.3 ms | 32.8 ms | 11.7 ms |
| Before | 4.0 ms | 54.0 ms | 15.5 ms |
| After | 3.4 ms | 51.5 ms | 11.4 ms |

So both ends are now as quick as in 0.3.0. What remains is the search for a cheaper first protocol, and handing it to another worker to prove.

One write can now wake thousands of reads, so a replica answers 32 in a turn of its loop. Waiting calls use a connection of their own, and cannot crowd out the scheduler's.
4,500 calls that waited for one request were all answered 1.1 s after it was cancelled, against 1.6 s before, and with no election. With the leader frozen, 50 were answered after 0.46 s, against 0.50.

## The cold start

The three parents load their libraries side by side, so only the slowest counts. The workers' took 285 ms and the coordinators' 235. A first answer uses neither the live run with the
controller and `cryptography` (75 ms), nor Jinja (35), nor Prometheus's library (20). Each is now loaded at its first use. Loading only the first late would have gained
50 ms, since the coordinators would then have been last. A cluster that outlives its command still loads the live run beforehand. A command's own cluster pays for it when it first confirms a protocol, so a default request gains nothing there.

On a quiet machine, in two sets of three alternating runs of `benchmarks.interfaces.start_up`, the command took 154, 188 and 216 ms longer than 0.3.0, and then 104, 114 and 202.
The second set also has that day's changes to the search and the checkers.

## Ledger hits

The load generator is not the limit: the coordinator is 85 to 95% busy, and already runs on uvloop. The theorems' bound and the query string are now cached, and a request that is closed at once
no longer sets up a wait. Six runs on a quiet machine gave 3,630 to 4,330 a second, with a p99 of 22 to 30 ms. That is hardly beyond the spread of the earlier runs.

| Not built | Why not |
|---|---|
| Encode each distinct answer once | Decoding a view takes 13 µs and encoding the reply 6, of about 250. A batch already shares the first |
| A smaller reply | It holds the winner three times, as `front`, `answer.protocols` and `answer.simplest`, and all are documented |
| Return only records, and cache views by the catalog's revision | On a busy cluster the revision changes many times a second, and each miss would be another round among the replicas |

The profile in [ledger-hits.md](../requests/ledger-hits.md) stands. Sending, polling and aiohttp take most of a call, and the leader needs about as long for each as the coordinator does.
