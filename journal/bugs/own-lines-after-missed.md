# An origin gets its own pruned lines after its later ones

Status: fixed

Rank 3. Found by the [widened simulator](../testing/controller-simulator.md), in the redesign of epochs and catch-up.

**How it showed.** An origin goes down with lines in flight, and its peers deliver and prune some of them. When it returns, its own program gets `missed`,
then the later lines, and then the earlier ones, as `replayed`. Versions are right, and the other members get each line once. It is what is left of
[restart-repeats-pruned](restart-repeats-pruned.md).

**Cause.** It skips its own slots when their epoch is sealed or the peers' digests do not come in time, and then sends those lines again.

**Fix.** An origin keeps what it has put in a slot past the seal, until it is confirmed, so the peers' digests prove it. If no digest comes for ten
seconds, it still skips the slots and sends the lines again. That time runs only while n - f members answer its pings, so its own pause or slow link costs nothing.

It then gives its later lines no entry in their first slots, and sends them again too, so that its program gets all in order (`machine/deferred.py`).

**Cost.** Those later lines are confirmed later, and take room in each history twice.

**Tried.** The origin cannot take its own value on fewer witnesses, since a lost disk may have put another in the slot.

**Test.** `test_an_origin_that_slept_through_a_change_gets_its_own_lines_in_order` in `tests/controller/test_sleepers.py` at b61f0fd, and
`test_an_origin_that_is_paused_while_it_asks_for_digests_skips_none_of_its_own` and the one after it in
`tests/controller/test_needless_replays.py` at b61f0fd.
