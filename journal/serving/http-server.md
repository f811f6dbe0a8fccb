# The coordinator's HTTP server

## The problem

A command on an empty folder waits for a coordinator, and aiohttp was 74 ms of that process's 173 ms of imports. Its package loads its
client first, with `attrs`, `email`, `idna` and `urllib.request`. On two cores every millisecond of it is also taken from the other roles.
The server needs little: 27 routes, JSON bodies of at most 1 MiB, and long polls.

## The options

A coordinator's imports, from process start to exit, in 31 alternating runs on a busy machine (`benchmarks/alternatives/start_imports.py`):

| Server | Best | Median | |
|---|---|---|---|
| aiohttp | 162 ms | 248 ms | |
| uvicorn with httptools | 112 ms | 160 ms | Without a router or request types, which we would still write |
| httptools, which is llhttp, on asyncio's streams | 97 ms | 147 ms | Chosen |

I expected to choose uvicorn, since 15 ms is a fair price for not owning a connection's loop. Reading its protocol class changed that.
It never keeps an HTTP/1.0 connection alive, and our client speaks 1.0 to rule out chunked replies. So every released client would have paid a
TLS handshake for each poll. I also saw no bound on a call's headers in it.

Not built: letting a command reach its own coordinator without HTTP. That is a second way in, with its own token check.

## What owning it costs

`web/wire.py` is about 160 lines. llhttp does the parsing, and refuses ambiguous framing. The rest was what a framework had done unseen:

- Some clients offer HTTP/2 in every call. httptools then stops before the body, so the call is parsed again without the offer.
- `Expect: 100-continue`, `HEAD`, and reading the rest of a body that is too large, so that its sender hears the 413.
- aiohttp read a body only after the token was accepted. My first version held up to 1 MiB for an hour before it looked. A call now has 30 s to arrive.

Compressed request bodies, which aiohttp accepted and no page promised, are gone. The number of connections is bounded only by open files, as before.
