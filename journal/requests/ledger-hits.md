# Requests that the ledger answers

## The problem

Once a cell has had its search, nearly every request is answered by the command that saves it. 0.3.0 managed about 1,000 of those a second, and
the target is 5,000 with a p99 under 25 ms. Each is a replicated write, because an answer must be listed if its protocol is later disputed.

## Options

`benchmarks/mixes.py hits`: 64 connections to one coordinator, 16 cells, on an otherwise idle machine with 32 AMD EPYC cores. One run each.

| | A second | p99 |
|---|---|---|
| **Batches of up to 64, two under way, with fronts kept between commands** | 3,368 | 29 ms |
| Batches of up to 12, six under way | 2,891 | 35 ms |
| A command for each request (`no-batches`) | 1,835 | 57 ms |
| Batches, with fronts worked out in each (`no-memory`) | 1,341 | 113 ms |

Smaller batches were meant to keep the coordinator busy while the ledger works, and lost. A batch's reply holds each distinct answer once, and a replica keeps what
it has worked out until a proof, a live run or a dispute changes the catalog's revision. The log line for each request, a sixth of the coordinator's time, is now written only
for requests that stay open.

## Why not 5,000

The coordinator is one Python process, and 5,000 a second leaves it 200 µs a call. Under `wrk` on a busy machine it used 235 µs, the leading replica 151 and a follower 94.
By `py-spy`:

| Share of the coordinator's samples | |
|---|---|
| 24% | The system call that sends the reply of 4.6 kB. This machine is a sandbox, whose system calls are slow |
| 15% | The event loop, which is mostly the system calls that poll and read |
| 5% | Encoding the reply as JSON |
| 5% | Sending commands to the ledger and decoding its replies |
| The rest | aiohttp's parsing, routing and headers, the token, and the theorems, none over about 3% |

Nothing that is left is both ours and large. A call that does nothing but check the token costs 60 to 90 µs. More would take a second process for HTTP.
Both coordinators serve engineers, and the leader's 151 µs would then be the limit.
