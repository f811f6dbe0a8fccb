# An origin gets its own pruned lines after its later ones

Status: fixed

Rank 3. Found by the [widened simulator](../testing/controller-simulator.md), in the redesign of epochs and catch-up.

**How it showed.** An origin goes down with lines in flight, and its peers deliver and prune some of them. When it returns, its own program gets `missed`,
then the later lines, and then the earlier ones, as `replayed`. Versions are right, and the other members get each line once. It is what is left of
[restart-repeats-pruned](restart-repeats-pruned.md). The simulator counts such runs.

**Cause.** It skips its own slots when their epoch is sealed or the peers' digests do not come in time, and then sends those lines again.

**Fix.** An origin keeps what it has put in a slot past the seal, until it is confirmed, so the peers' digests prove it. If no digest comes for ten
seconds, it still skips the slots and sends the lines again.

**Test.** `test_an_origin_that_slept_through_a_change_gets_its_own_lines_in_order` in [test_sleepers.py](../../tests/controller/test_sleepers.py).
