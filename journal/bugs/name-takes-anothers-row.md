# A range's name takes in another group's new link

Status: fixed

Rank 1. Found by a second new user's test of studies.

**How it showed.** `Valley_rents` named the last two rows of the sheet of links. After a purchase for another group, its sum went from 900 to 1,600.

**Cause.** Every range that ended just above a new row grew.

**Fix.** A name grows only if it covers its whole table. Otherwise the edit is left to the user, as for any subtotal.

**Test.** `test_a_name_for_the_last_rows_of_a_table_does_not_take_in_a_new_one` in [test_saving.py](../../tests/study/test_saving.py).
