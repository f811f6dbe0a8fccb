# A report of values that are then lost holds up an origin's later lines for ever

Status: fixed

Rank 2. Found by the [simulator](../testing/controller-simulator.md), in changing seeds 100792 and 61389 on 8a88368.

**How it showed.** Four members run `crash:3`. One confirms lines alone, prunes some, reports that to one peer and loses its disk. That peer never delivers
another line of that origin, and stays `behind`. In the other seed a member that had slept through a removal reported a removed member's values and lost its
disk. The rest stayed `behind`, with no warning, for as long as any member was down.

**Cause.** What peers have reported of a stream only rose. The member could not fetch the values, and could not skip them without the origin's signature,
and an overtaken stream holds up its flow. Health also took any absent peer for a possible holder of a stable value.

**Fix.** If no peer has shown a signed value of an overtaken stream for ten seconds, the member forgets what absent peers said of it, and weighs the
rest anew. A holder that returns is heard as before. Health waits for an absent holder only while fewer than n - f members are connected.

**Cost.** The origin's later lines wait those ten seconds.

**Test.** `tests/controller/test_lost_claims.py` at b61f0fd.
