# Checking protocols that rest on the origin's signature

## The problem

Controllers check the origin's signature on each batch, but proofs let a liar invent values under any origin. A file can now say `signed`, and its liars then have a second value only if the origin lies.
Such a protocol is wrong wherever signatures are not checked, so it must never reach a request, a live run or a bundle that did not ask for it.

## Keeping it from those that did not ask

| Option | Verdict |
|---|---|
| Every reader takes a signed file, and each place that hands a protocol on refuses it | Over 60 places read a protocol. One that was missed would serve a signed protocol as an answer that needs no signature. |
| `parse` refuses it unless the caller passes `may_be_signed` | Chosen while most commands could not heed the flag, since a place that was missed gave an error. Once they all did, about 50 callers passed it unconditionally. |
| `parse` takes it, and the places that take texts in for a request pass that request's flag | Chosen since then. The catalog also files each text by its own `signed` line, and the fault test checks every answer. |

## The checker

Each placement has the liars that can send each value, and the spreads, the sweep and the literal stage read that. No reduction changed.

One thing outside the kernel did. A trace of a consistency violation lists only the liars that it hears from. The origin may send nothing in such a run, and yet have signed both values, so a signed trace keeps it.

## The theorems

"Liars count as crashers" is wrong as it stands under `uniform`: it would make a liar's delivery count. So `byzantine:B,crash:C,uniform` gives the bounds of `crash:B+C` and of `crash:C,uniform`, apart.
Theorems 5 and 6 are left out, although their liars include the origin, since their proofs were not gone through again. On a network, N3 keeps the liars of placements in which the origin lies.
