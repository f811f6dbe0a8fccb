# A study shows no harm in dropping a link that another group needs

Status: fixed

Rank 1. Found by a review of the manual's limits.

**How it showed.** Only `--accept` noticed. Two groups' own rows could also disagree about one link, with no question.

**Cause.** Each group was read and studied alone.

**Fix.** A design knows which groups share each of its links. The same change is applied to those, and the row says whether the theorems then rule them out. The reader asks where two groups' rows give the same two sites other figures or another way.

**Tests.** `test_a_row_tells_what_it_does_to_another_group` in tests/study/test_remarks.py, and `test_two_groups_rows_for_one_link_are_compared` in tests/fleet/inventory/test_circuits_and_figures.py.
