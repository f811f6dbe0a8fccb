# A group's heading is left out as a remark, and its controllers join the group above

Status: open

Rank 1. Found by the testing of clients and connectors, on commit ff48d2e.

**Promise.** A heading row for each group applies to the rows that it spans. Every group is answered, or the exit code is 20.

**How it shows.** Three groups of 7 each have a heading row. The second is called "East (added 2026)", "(New) East" or "\*East". It is missing from the
reading, and the first group has n=14, with a note and no problem. Release 0.4.0 does not misread these files.

**Cause.** `Table._is_remark` in `fleet/remarks.py` leaves out a lone cell in the group's column that is marked or worded as a remark, even when controllers with no
group follow it. `_assign` in `fleet/listings.py` then fills the name above down over them, with no doubt.

**Script.** [heading_taken_for_remark.py](scripts/clients/heading_taken_for_remark.py). Control: the heading "East".
