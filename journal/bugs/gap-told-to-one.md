# A liar tells one member of a gap, and only that member delivers what follows

Status: fixed

Rank 1: a split, by one liar after any change. Found by the simulator's [cunning liars](../testing/cunning-liars.md) (seeds 20078 and 40226), and
repeated on real processes. No release had it.

**How it showed.** `journal/bugs/scripts/epochs/gap_told_to_one.py` at b61f0fd7. A liar that has not handed over tells a alone that it has pruned five of its old lines. a reports them as `missed`.
The liar then broadcasts a line that must follow them, or carries the sixth. a delivers it, and the others wait for ever.

**Cause.** [A lone member is believed](gap-before-handover.md) about what it has pruned, and each member decided that by itself. One skip is too few reports for the rest to follow,
and a member that has handed over is not believed alone.

**Fix.** `machine/lone_word.py`. A member that believes such a word only endorses it, and saves that before it tells its peers. It also endorses what more peers claim than can lie.
It skips once n - f members have endorsed the gap or pruned it, so that all will.

**Cost.** Such a skip comes about half a second later, and needs n - f members. `Last` has a trailing field, and the folder a new kind of row.
A liar that was believed by one member can add its own word later, even after it has handed over. All then report the gap as `missed`.

**Tests.** `test_a_liar_that_tells_only_some_of_a_gap_splits_nothing` and the next, in `tests/controller/test_lone_pruner.py` at b61f0fd, and
`testbed/controller/gaps.pml` at b61f0fd.
