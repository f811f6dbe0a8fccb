# HTTP by libraries, and a gate before every port

This replaces the choice in [http-server.md](http-server.md).

## The problem

0.3.0 had its own HTTP server and client, to save 0.1 s at the start of a command. They took a token from a chunked trailer, ignored `Host`,
kept a client that did not read for ever, and could not read a proxy's reply without a length. 1,100 silent connections used up a coordinator's
files, and half-sent bodies took 2 GB, since a body was held before its token was looked at. Three idle connections stalled a role's metrics.
The ports between roles had no cap on unfinished handshakes either.

## The server

`benchmarks/alternatives/http_libraries.py` gives the server's CPU time for a call that decodes a question and returns 2 KB. These are two sets
of three alternating runs on a shared 32-core machine, whose load was about 8 for the first and 30 for the second. The row for 0.3.0 ran its `wire.py` in the same harness.

| Server | µs a call, first set | Second set |
|---|---|---|
| 0.3.0's own | 37 to 63 | 61 to 75 |
| aiohttp with its router (chosen) | 45 to 51 | 77 to 91 |
| aiohttp without a router | 45 to 58 | 55 to 64 |
| uvicorn with Starlette | 69 to 96 | 88 to 97 |
| uvicorn without a router | 37 to 56 | 58 to 71 |

5,000 calls a second leave 200 µs for each, so any of them fits, and the runs without a router overlap. aiohttp was the cheaper of the two that leave no
routing to us. It keeps the HTTP/1.0 connections of released clients alive, and it hands out a plain protocol factory, so we can accept connections ourselves.
I expected a library to cost throughput in the product. It made no difference that two runs could show: `GET /me` gave 11,100 and 16,100 calls a second against
10,900 and 13,500, and a request answered from the ledger about 1,800 in both. That request took about 400 µs of the coordinator, of which HTTP was at most 90.

## The client

| Client | CPU for a command that makes one call | For each further call |
|---|---|---|
| `http.client` | 143 and 163 ms | 136 and 139 µs |
| urllib3 (chosen) | 189 and 225 ms | 284 and 318 µs |
| httpx | 251 and 309 ms | 560 and 664 µs |

`http.client` is the cheapest, but we would have kept our own pool, and our own way to notice a connection that the server has closed.
A reply that ends when its connection does may have been cut short. If it does not decode, the client asks the next coordinator.

## The gate

Neither server caps connections in a useful way. uvicorn's `limit_concurrency` answers 503 to the newcomer, so whoever fills the port keeps it.
Neither sees a connection before its TLS handshake ends. So `net/gate.py` accepts connections itself, for HTTP and for the transport between roles.

| When the port is full | Why not |
|---|---|
| Refuse the newcomer, or stop accepting | A few hundred idle connections lock everyone out until they time out, and can be renewed |
| Drop the oldest | A fast flood pushes out an honest handshake on a slow link |
| Drop the oldest of the address that holds the most, once it is 0.25 s old | Chosen. A flood from elsewhere pushes out only itself. One from the same address delays callers, who queue in the kernel |

Only the last was built. With 1,100 idle connections at each coordinator and a limit of 1,024 files, a request took 0.87 s. With 1,100 half-sent bodies of 1 MiB
at each, a coordinator grew from 48 to 197 MiB, and a request took 0.01 s. With 2,000 broken handshakes at each of three TLS ports, a first-time search took 0.39 s.

My first cap was 512 everywhere. Then one slow process opened 1,500 honest TLS connections at once, and 988 were dropped before they could finish.
`Client` repeats such a call. But 1,000 workers on a busy machine might keep pushing each other out after a failover, so the ports between roles take 2,048.

A client that does not read is left to the kernel's `TCP_USER_TIMEOUT`. A timer of ours could not tell it from one on a slow link.
A call without a valid token ends its connection. That bounds pipelining before sign-in, and costs a browser a few handshakes for the console's shell.

I also accepted 64 connections in a turn of the loop, and forgot that a dropped one keeps its file for a few turns. Under a limit of 256 files, the flood test
caught a replica running out. A turn now admits a thirty-second of the cap. The same replica has 65 files at rest and peaks at 205, which set the least limit that roles accept.
