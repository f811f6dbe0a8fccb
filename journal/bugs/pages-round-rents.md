# Pages round a rent

Status: fixed

Rank 3. Found by a second new user's test of studies.

**How it showed.** A rent of 312.25 was shown as 312.2, and on the approver's page as 312.

**Cause.** The table printed rents as it prints mean prices.

**Fix.** A rent keeps its decimals.

**Test.** `test_a_page_shows_a_rent_as_it_was_quoted` in [test_study.py](../../tests/study/test_study.py).
