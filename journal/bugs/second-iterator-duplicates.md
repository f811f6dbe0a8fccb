# A second `deliveries()` gave one broadcast as a `Delivery` twice

Status: fixed

Rank 2. Found by the testing of controllers.

**How it showed.** A program that left the loop and entered it again got the same id twice.

**Cause.** Only what earlier lives had offered was marked as replayed.

**Fix.** So is what this life has offered.

**Test.** `tests/controller/test_positions.py::test_a_second_iterator_replays_what_the_first_was_given`.

**Cost.** None.
