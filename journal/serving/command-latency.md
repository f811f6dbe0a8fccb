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

## Large inventories, again

The benchmark's inventory is clean, and its names are numbered. Files made to be awkward found what it could not. Single runs of
`fleet --dry-run` on 100,000 rows, on a busy machine, with the same output before and after:

| File | Before | After | Cause |
|---|---|---|---|
| 25,000 groups named in words, 100 rows misspelt | 60 s | 3.4 s | `SequenceMatcher` on 2.5 million pairs. The letters that two names share bound its ratio, and counting them is one `&` |
| 20,000 rows in a row with no group | 4.0 s | 2.2 s | Each doubt was looked up in a list, though only the first is ever shown |

Three alternating runs on an otherwise idle 32-core virtual machine, with the benchmark's 100,000 rows:

| Seconds | `214837d` | Now | What changed |
|---|---|---|---|
| `--dry-run`, CSV | 3.8, 4.0, 3.9 | 3.0, 3.1, 2.7 | Groups that say the same share one reading of their faults. A table is one write |
| `--dry-run`, xlsx | 5.7, 4.8, 4.7 | 3.8, 3.4, 3.4 | The same |
| `--time 0`, with the report | 12.3, 12.5, 10.9 | 7.6, 6.4, 7.1 | XlsxWriter for openpyxl, which only the tests now need. Rows are made once |

What is left of the reading is a dozen passes over the rows, none above a fifth of the time. 100,000 groups that all go unanswered took 22 s
against 38, mostly to print and save a paragraph for each.

## The audit

Of 3,244 verdicts from an 8 s search at n=12, nearly all were passes, and auditing them took 156 s of processor time. The 1,131 that use `next`, and so have no
symmetry, took 110 s of that. In a sample, the SAT solver had over half of the time, and making its clauses most of the rest. Skipping passes that were already
re-checked would make it no audit.

Slow passes lie together, so I replayed their times on 32 workers: ranges that shorten toward the end promised 6.8 s for 10.1. Built, on another ledger of 2,170
verdicts, they took 7.7, 6.6 and 6.6 s against 7.7, 7.2 and 6.6. That is within the noise, so I took them out again.
