# The HTTP API, tokens and the console

## Waiting for an answer

A search often ends within 200 ms, so the way a client waits is a visible part of the wait.

| Option | Why not, or why |
|---|---|
| Poll | Adds half the interval to every answer. Not built. |
| WebSocket or server-sent events | Needs a heavier client, and a stream must be resumed on the other coordinator. Not built. |
| Long poll | Chosen. The reply leaves when the request closes, and each call stands alone, so failing over is just calling again. |

Waits are cut into 2 s slices although the server would hold one for 60. A paused coordinator accepts connections and says nothing, and
the slice plus 3 s of grace bounds how long that goes unnoticed. The client makes the request's id, so a submit whose reply was lost can be
sent again. A test kills a coordinator under 16 clients and finds each of 200 requests answered and saved once.

## Tokens

`search --cluster ADDRESS` should work straight after `up`, and a token must not be readable on the network or in a process list.

| Option | Why not, or why |
|---|---|
| No token on loopback | Any local user, or any web page in a browser, could then submit and cancel. |
| `--token` | Shows in `ps` and in shell history. |
| TLS always | A browser would warn on a first try, and every command would load `ssl`. |
| A file for each address, mode 600; TLS off loopback only | Chosen. Both sides refuse plain HTTP elsewhere, so there is no setting to get wrong. The file also names the other coordinator. |

## The console

The fleet report must be one file with no script, and it needs the console's plot and protocol cards. Drawing in the browser would have
meant writing both twice, so the server renders both from the same templates, with escaping in one place. The browser keeps the token and
fetches fragments with it. That needs no cookie, and so no defence against forged cross-site requests. A page takes 6 to 17 ms.

## Telling a counterexample

The first version listed, before each step, everything that the node had received since its last one. On a screenshot at n=16, one
sentence named four bundles of messages, of which one mattered. Now a receive is told only where a rule that allows the step needs it, with
the running count ("which makes 9"), and the rest are counted in one sentence. Since that reorders the trace, a test turns every diagram
back into a trace and replays it. Values were first called A and B, until canonical texts turned out to name their types so: "A(A)".

## Facts that must be true

"Can deliver alone" is claimed only when a small run shows it, and a test confirms each such claim with the checker under `uniform`.
Running the checker for every answer would decide more cases, but its time has no small bound, and this is on the way to every answer. The
worst traffic is an upper bound, tested against random liars with up to six values. Two values, which are enough for a verdict, are not
enough here, because a `relay` fires once for each value. The textbook costs are formulas, and a test proves each protocol at those costs.
