# A footnote mark after a number is read as one more digit

Status: open

Rank 2. Found by the testing of clients and connectors, on release 0.4.0.

**Promise.** A cell that does not settle its value gives the group a problem. Nothing is guessed.

**How it shows.** A budget of "90¹" is read as 901, a limit of "3¹" steps as 31, and the kind "Crash¹" as `crash:1`. There is no problem and no note on
that row, so a protocol beyond the real limits counts as found.

**Cause.** `fold` in `fleet/sheets.py` uses NFKC, which turns raised digits into plain ones before `whole_number` and `failure_kind` in `fleet/cells.py` read the cell.

**Script.** [footnote_read_as_digit.py](scripts/clients/footnote_read_as_digit.py). Control: the same cells without the mark.
