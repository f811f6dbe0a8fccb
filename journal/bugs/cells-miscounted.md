# More files that are read to a wrong size or model

Status: fixed

Rank 1. Found by the testing of the inventory reader, on commit 6ae9ff3.

**Promise.** A file that does not settle a group's size or model gives it a problem.

**How it shows.** None of these has a problem. Release 0.4.0 does not misread the first two.

| The file has | Read as | Cause, in `fleet/` |
|---|---|---|
| A controller called "132kV/33kV" | two | `_names` in `members.py` splits parts with one stem, though each is a voltage |
| The kind "crash" with no count, and `Max outage (h)` of 3 | `crash:3` | `_PLAIN_WORD` in `titles.py` takes "h" and "d" for no unit |
| "Ashford, Budget under review" under the table, after a blank row | one more | `_is_sure` in `remarks.py` takes any text beside a known group for a controller |
| "Ash-3 (replaced)" beside "Ash-3"; "Ash-8 (future)"; the remark "Moved to Dover", which is another group | counted | `inactive.py` knows none of these words |
| The cell comment "Decommissioned Oct 2026" on a controller | counted, with no note | `workbook.py` reads no comments |
| A row whose `Device type` is "Ethernet switch", with no requirement, among RTUs that each have one | counted | Nothing reads that column |

**Fix.** Voltages are not split, and a time is no count. A phrase beside a group's name, apart from its rows, is a remark if it is a sentence and a doubt if not. Cells'
comments are read as remarks. A move to another group puts both in doubt. So does a name's twin with "(old)", and a row whose type is other equipment or lacks the
requirement that the rest have. None of these is dropped by `skip` alone, except a plain comment on the name.

**Test.** [test_wording.py](../../tests/fleet/inventory/test_corpus.py): `test_a_name`, `test_a_cells_comment`, `test_two_cells_under_the_table` and the tests beside them.

**Script.** [cells_miscounted.py](../../tests/fleet/inventory/test_corpus.py). Control: the same files without that detail.
