# A remark asks for more than was read, and only its first kind is checked

Status: fixed

Rank 1. Found by the testing of the inventory reader, on commit 6ae9ff3.

**Promise.** A remark, title or footer that says what a group must survive is checked against what was read.

**How it shows.** A group with the kind "3 crashes" is read as `crash:3` with no problem beside each of these. Release 0.4.0 does the same.

| The words | Cause, in `fleet/unread.py` |
|---|---|
| "Must survive 3 crashes or 2 liars"; "Must tolerate 2 crashes plus 1 liar" | `_demanded` keeps only the first count and kind that `_DEMAND` finds |
| "Needs to survive 4 controller outages"; "a single compromised RTU"; "Must be byzantine fault tolerant" | `_demanded` takes a demand that it cannot read for none |
| The titles "All substations must survive 2 liars" and "Requirement: must survive 2 liars"; a footnote to "Ashford\*" | `unmet` needs the group's name, or "all groups" |
| The title "Design basis: every group tolerates 2 liars" | `demands` needs a word of `_ORDER` |

**Fix.** `fleet/demands.py` takes every failure that follows a verb such as "survive" in a sentence, less what is negated, and also a lower budget or another size. A title or
footer applies to the groups that it names, marks or describes, and otherwise to all. Comments and sheets of notes are searched too. A model with liars now meets a demand
for as many crashes.

**Test.** [test_demands.py](../../tests/fleet/inventory/test_corpus.py): `test_a_remark_that_asks_for_more`, `test_a_title` and `test_a_footnote`.

**Script.** [demand_read_in_part.py](../../tests/fleet/inventory/test_corpus.py). Control: a remark that the reading meets.
