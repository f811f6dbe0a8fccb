# A group's heading is left out as a remark, and its controllers join the group above

Status: fixed

Rank 1. Found by the testing of clients and connectors, on commit ff48d2e.

**Promise.** A heading row for each group applies to the rows that it spans. Every group is answered, or the exit code is 20.

**How it showed.** Three groups of 7 each have a heading row. The second is called "East (added 2026)", "(New) East" or "\*East". It is missing from the
reading, and the first group has n=14, with a note and no problem. Release 0.4.0 does not misread these files.

**Cause.** `Table._is_remark` in `fleet/remarks.py` leaves out a lone cell in the group's column that is marked or worded as a remark, even when controllers with no
group follow it. `_assign` in `fleet/listings.py` then fills the name above down over them, with no doubt.

**Fix.** A row is not left out if the controllers below it would then join another group, unless it is labelled as a note. It is a heading, and if it reads like
a remark, both groups get a problem.

**Tests.**

- `test_a_heading_is_not_taken_for_a_remark` in [test_rows.py](../../tests/fleet/inventory/test_corpus.py)
- `test_a_remark_where_a_heading_stands_leaves_both_groups_in_doubt` in [test_rows.py](../../tests/fleet/inventory/test_corpus.py)

**Script.** `journal/bugs/scripts/clients/heading_taken_for_remark.py` at 3b2959cd. Control: the heading "East".
