# Clear files that release 0.4.0 reads right get a problem

Status: open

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

**Script.** [clear_files_flagged.py](scripts/reader/clear_files_flagged.py). Control: the same files without that detail.
