# A member that skips or defers its greeting gets all later lines as `replayed`

Status: fixed

Rank 3. Found by reading `machine/deferred.py` and `machine/doubt.py`.

**How it showed.** A member starts without a position, and is overtaken by the history before it has had an origin's first new line. Every later line of that origin is then `replayed`, until
one of the two restarts. An origin that deferred its own first line got the same of its own.

**Cause.** One value greets a member's life, and so shows that the rest of the stream is new. The member never saw it.

**Fix.** An origin greets a member again once that member's history begins after its greeting. A deferred value is read for greetings like any other.

**Cost.** Nine bytes for each member, each time that its history turns over.

**Test.** The first two of [test_greetings.py](../../tests/controller/test_greetings.py).
