# `--inactive skip` leaves out a live controller for words about a part or a plan

Status: fixed

Rank 1. Found by the testing of the inventory reader, on commit 6ae9ff3.

**Promise.** `skip` covers rows that are plainly out of service. A remark that may be about a part, or a date that is still to come, is a problem even with it.

**How it shows.** A group of 7 is read as 6, with a note and no problem. Release 0.4.0 reads the first two lines right.

| One row has | Cause, in `fleet/inactive.py` |
|---|---|
| `Spare PSU`: "In stock"; `Replacement`: "On order" | `_by_words` doubts a column's subject only for the four words of `_SETTING` |
| "Old modem failed, removed in May"; "New battery needed, on order" | `_SAYS_GONE` starts again after a comma or a bracket, whatever the subject before it |
| `UPS`: "Not installed"; `Modem`: "Removed"; `Firmware upgrade`: "Planned for May"; "Telnet (disabled)" | The same two |
| "To be retired in 2091"; "Planned: firmware upgrade"; "Spare in stock at depot"; "Removed from watch list" | `_GONE` takes in "to be", and `_WHEN` accepts whatever follows "in" or "from" |
| `Auto-reclose`: "Out of service", among "In service" | `_status_columns` takes any such column for the controller's status |
| `Status`: "In service" and `Lifecycle`: "Obsolete" | `why` lets one status column overrule another |
| An old name struck out, and the new one after it in the same cell | `_is_struck` in `fleet/workbook.py` takes one struck run for the whole cell |

**Fix.** `fleet/wording.py` calls words plain only if they open the cell, or follow words with no other subject, and speak of now, with nothing after them that takes them back. A column's title gives the subject of its
cells: under a part they say nothing, and under an unknown title they are unclear. Two statuses that disagree, and a name that is partly struck out, are unclear.

**Test.** [test_wording.py](../../tests/fleet/inventory/test_corpus.py): `test_a_remark`, `test_a_column` and `test_an_old_name_that_is_struck_out_before_the_new`.

**Script.** [skip_drops_live_controller.py](../../tests/fleet/inventory/test_corpus.py). Control: the same files without those words.
