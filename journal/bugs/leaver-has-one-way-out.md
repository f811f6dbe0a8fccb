# A removed member is stranded if its shortest way to the group is dead

Status: fixed

Rank 1. Found by the testing of the fixes for removals, on real processes (`journal/bugs/scripts/wills/leaver_has_one_way_out.py` at 3b2959cd).

**How it showed.** On a ring of seven, d dies, and d to g are removed. e accepts an alarm while it is cut off for three seconds, and f and g stop meanwhile.
The alarm does not reach the group, e is never told, and a, b and c confirm nothing, since d and e are untold. With no cut, e's broadcasts arrive, but e never stops.
At 35dcdcca the alarm was lost too, but the group confirmed, and with no cut e stopped.

**Promise.** A removed member "relays for removed neighbours that have no link to the group, and waits up to two minutes for one that is away".

**Cause.** `Exits` keeps only the shortest ways. e and f are equally far from the group, so f does not count e as `behind`, and e's only way leads through d.

**Fix.** An inner member tries a way through each removed neighbour to each way out. Every removed member stays for all the inner ones that could need it, and neighbours tell each other which have handed over.

**Cost.** One dead inner member keeps all of those running for two to four minutes.

**Test.** `test_on_a_ring_the_long_way_round_serves_too` in `tests/controller/machine/test_exits.py`.
