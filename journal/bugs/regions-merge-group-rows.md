# Two regions' group rows of one name become one group

Status: open

Rank 1. Found by the testing of inventories.

**How it showed.** A file has a row for each group. North and South each have Ring 1 to Ring 3, with equal sizes and requirements, on two sheets, in two tables or under two headings. The fleet has three clear groups in place of six.

**Cause.** `groups.check_groups` compares sheets and headings only for rows of controllers, and `members._require_one_size` takes equal rows for repeats.
