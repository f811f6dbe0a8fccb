# An origin that could not yet fetch its own history gave out a lower version

Status: fixed

Rank 2. Found by the [simulator](../testing/controller-simulator.md), in steady seed 244331 on 4db3d9b.

**How it showed.** An origin loses its disk, and its clock goes back, as does a peer's. Every correct peer answers it, but one has pruned its lines and the other is slow to
serve them. Its next line gets a lower version than its earlier ones, so the older setting wins.

**Cause.** It waits only three seconds for its own history, and then went by the values that it had fetched or that had enough witnesses.

**Fix.** It also goes by the last value that any peer has shown it, which bears its own signature. An epoch without signers has no such value, so there it waits until
it has fetched or skipped what the peers have pruned (steady seed 4012449 on 36cc668). Its lines then wait for as long as that skip does.

**Test.** `tests/controller/test_last_version.py` at b61f0fd.
