# In an epoch without signers, a line can take more than the tenth of a second that the manual adds

Status: superseded. It was open in the controller that 0.6.0 [replaced](../controller/hash-chains.md)

Rank 4. Found by the [simulator](../testing/controller-simulator.md), in steady seed 4011172 on 36cc668.

**How it shows.** A group with liars runs the files of release 0.4.0, and f members are down or silent. An origin has restarted since. With links of 30 ms, its lines take 0.24 seconds where
signed ones take 0.10. Nothing is lost, and one epoch with new keys ends it.

**Cause.** An origin that not every peer has answered takes its own value only from witnesses, since a lost disk may have put another in the slot. Such an epoch delivers only what n - f
members report, so the others wait for that round trip too.

**What was tried.** Letting the origin take its value on the protocol's word brings the delay within the bound, and the tests of lost disks and liars still pass. It was not kept. An origin with
two values in one slot is a faulty node, so the proof says nothing of what it decides, and a protocol may let it deliver at once. Reports hold only counts, so it would confirm a line whose slot holds another at its peers.
Peers could instead witness to the origin unasked, which would save the round trip but change the exchange. That was not built.

**Test.** The last in `tests/controller/test_unsigned_delay.py` at b61f0fd, expected to fail.
