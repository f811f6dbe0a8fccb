# Rows below a heading that says more than "Retired" are counted

Status: fixed

Rank 1. Found by the testing of the inventory reader, on commit 6ae9ff3.

**Promise.** Rows below a heading such as "Retired" give their group a problem.

**How it shows.** Below "Retired controllers (for reference only)", "Spares (not in service)", "Decommissioned - do not count", "REMOVED FROM SERVICE" or
"Retired in 2025/26", a row joins its group: n=8 for 7, with no problem. The heading is left out as a remark or a total. Release 0.4.0 does the same.

**Cause.** `_by_headings` in `fleet/inactive.py` needs `_GONE_HEADING` to match the whole cell, which allows only a few words after the first.

The other way round, a heading "Spares" inside one group's block reaches over every later group. With `--meaning heading=retired --inactive skip`, as
the problem advises, those groups are left out with a note. The script does not cover this.

**Fix.** A heading is any phrase that says so of controllers and is no sentence. `fleet/sections.py` ends one that stands inside a group's block at the next new group.
Where that is not clear, the later group gets a problem that `heading=retired` does not settle.

**Test.** [test_wording.py](../../tests/fleet/inventory/test_corpus.py): `test_a_heading` and `test_a_heading_inside_a_groups_block_drops_no_later_group`.

**Script.** [retired_heading_unseen.py](../../tests/fleet/inventory/test_corpus.py). Control: the heading "Retired".
