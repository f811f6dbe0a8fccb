# A silent or slow source stalls a fetch

Status: fixed

Found by reading the code, and shown in the simulator.

**How it showed.** After a spell of slow answers, a source that sent nothing held a fetch for up to 192 seconds. One that served just fast enough had every third turn, and so set the pace.

**Cause.** The time that a source gets grew with the member's own slowness, whatever the source did. Only a source that had overrun it was passed over.

**Fix.** A source that sends no part of any body for ten seconds is left. Among liars, each source is passed over for twenty times as long as its answer took, so the quickest serves most. A source that trickles still gets its time once. Asking a second source beside it was not built, since on a slow link each body would cross twice.

**Test.** The last two cases of `testbed/streams/cases/sources.py`, with their mutants.
