# Clear files that release 0.4.0 reads right get a problem

Status: fixed

Rank 2. Found by the testing of the inventory reader, on commit 6ae9ff3.

**Promise.** Columns are found by their usual names, and only one that asks for more than was read gives a problem.

**How it shows.** Every group that it touches gets a problem, or the file is refused. Nothing is misread.

| The file has | Cause, in `fleet/` |
|---|---|
| `Message budget (Jan 2027)`, `(SLA)`, `(proposed)` or `(incl. acks)`; `Controllers (existing)`: "no column gives the budget" or size | `_is_plain` in `titles.py` takes any short remark that it does not know for a unit |
| `Max messages per fault` | `_EACH_BROADCAST` there lacks the word |
| The number formats `0" RTUs"`, `0" IEDs"`, `0" pcs"` and `0" msgs/alarm"` | `_AROUND_NUMBER` in `cells.py` knows fewer words than `UNIT` and `_EACH_BROADCAST` |
| `Max IEDs supported` or `Short-circuit withstand`, with the advice to read it as liars; `Max fault kA`; `Max packet loss`; `Untrusted network` | `concern` in `titles.py`. `_objects` in `unread.py` objects even to a count that exceeds the group's size |
| `Max outage (h)` beside a kind with its own count | It is read as the crashes |
| Barton and Burton, with seven controllers each and the same requirements | `_repeated_misspellings` in `doubts.py` |
| A second sheet that lists each site's switches under `Site` and `Device` | `_adds_to` in `inventory.py` |

**Fix.** Brackets are read as in [rival-column-in-brackets](rival-column-in-brackets.md). Titles and cells share one list of units. A word such as "loss" beside a foreign noun, or a
number above the group's size, is no count of failures. Similar names pass if their controllers are named differently, or if each group has a usual size. Another sheet
adds controllers only under the same title or with names of the same pattern. "Qty of RTUs", `IN_SERVICE` and a footer such as "Doc no, KG-0412" are read too.

**Test.** [test_demands.py](../../tests/fleet/inventory/test_corpus.py): `test_a_remark_in_a_title` and `test_a_column_about_something_else`. [test_wording.py](../../tests/fleet/inventory/test_corpus.py): `test_two_whole_groups_with_similar_names` and `test_a_sheet_of_other_equipment`.

**Script.** [clear_files_flagged.py](../../tests/fleet/inventory/test_corpus.py). Control: the same files without that detail.
