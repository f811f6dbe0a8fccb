# Where a command's time goes

## The problem

Once the search took a fraction of a second, the wrapping mattered. An answer from the ledger took 9 ms as an API call, and
137 ms as `rbfoundry search --first` (best of 21, busy machine). `python -X importtime` put about 100 ms of that in imports:
click 22, `http.client` with `ssl` and `email` 15, explanations 13, msgspec 8, `secrets` 5.

## The HTTP client

`benchmarks/alternatives/interfaces_http.py` starts Python, loads click and msgspec, and makes one call in each way, alternately.
Medians of 41, in three rounds on an otherwise idle 32-core virtual machine on a shared host:

| Way | Milliseconds |
|---|---|
| No call at all | 87, 91, 90 |
| aiohttp, which the server uses anyway | 365, 384, 383 |
| `http.client` | 128, 135, 136 |
| A bare socket | 92, 100, 98 |

We began with `http.client`, guessing from the import profile that a socket would save 12 ms, too little to give up a library for.
Timed from start to exit it saves 36. So the client has about 60 lines of its own HTTP. It speaks HTTP/1.0 with keep-alive, which rules
out chunked replies, the only hard part. Tests feed it cut-off and malformed replies. `ssl` loads only for an https address.

## The rest

| Change | Best of 21, busy machine | Kept |
|---|---|---|
| As it was | 137 ms | |
| `gc.freeze()` at exit, so that Python does not walk every object before dying | 101 ms | Yes. We had not suspected the exit at all |
| The collector off for the whole run too | 107 ms | No: no gain, and a local cluster's processes would inherit it |
| `os._exit` | 87 ms | Not then: it skips flushing and other libraries' clean-up. [Later](import-chains.md), yes, as the last exit handler |

`search` now submits first and loads the explanations while the workers search. Without `--cluster`, it forks the cluster first
and loads the client while that starts. The server loads its templates on the first page view. A stray `structlog` import in the
server, for one error message, was on every local cluster's start until it was found.

Loading aiohttp costs a coordinator about 200 ms, of which 50 are in its client's connector, which we never use. We left it: in the
logs of two cold starts, the coordinators were up about 90 ms before the ledger had a leader. [It went later](http-server.md).

## The slowest inputs

Timing every command showed two outliers. `audit` takes 7.6 s for 1,525 verdicts; it decides every pass again, and we did not profile it. The other was
reading a workbook, 13.4 s for 100,000 rows and 1.1 s for 4,200. CPU seconds to load the large one, single runs on a busy machine:

| Reader | Seconds | |
|---|---|---|
| openpyxl | 15.8 | |
| openpyxl, read-only | 9.7 | loses merged cells |
| calamine | 2.3 | chosen |

We feared that calamine, which builds a dense grid, would abort on one stray cell in a sheet's far corner. It raises a clean error.
The command now takes 4.7 s and 0.3 s. Caching cells by role more than halved the function calls in our own pass, but we could see no gain
in wall time on the busy machine: a CSV file of 100,000 rows still takes nearly 4 s, spread over many small functions.
