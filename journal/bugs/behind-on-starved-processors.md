# On starved processors, liars that broadcast without pause keep every member behind

Status: superseded. It was open in the controller that 0.6.0 [replaced](../controller/hash-chains.md)

Rank 2. Found by the last check of the controllers, on fe615b1.

**How it showed.** `chaos controllers examples/records/n16/byzantine2-n16-78-at-5.rbp --n 16 --fault byzantine:2 --seed 201 --rate 60` reported promises 1, 2, 6 and 9 as broken.
Under the attack `streams`, the members were not all `up` after 180 s, so the run ended with thousands of lines undelivered. It shared six cores with three other groups, on an overloaded machine.

**Cause.** Not proven. Deliveries never stopped, and the two missing lines that were traced were in flight at the end. The liars' lines were 78% of the deliveries, so their share
seems too large where a member gets only a small part of a core.

**What was tried.** No fix. The same seed held when it could use all 32 cores, and so did seed 205. That shows that the processors matter, and does not clear the first run.

**Test.** None.
