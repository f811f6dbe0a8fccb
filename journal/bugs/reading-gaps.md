# Four more files that `fleet` reads to a wrong size or a weaker model

Status: open

Rank 1. Found by the testing of clients and connectors, on commit ff48d2e.

**Promise.** A value given on only some rows applies to the group. A file that does not settle a group's size or model gives it a problem.

**How it shows.** None of these has a problem, in release 0.4.0 either.

| The file | Is read as | Where |
|---|---|---|
| "2 liars" stands only on a retired row, and "3 crashes" on a live one; `--inactive skip --both separately` | `crash:3` | `_leave_out` in `fleet/inactive.py` keeps a retired row's value only if no live row fills that column |
| Two of nine rows have the remarks "Port 3 disabled" and "Battery 2 removed"; `--inactive skip` | n=7 | `_SAYS_GONE` there takes any digit before the word for the controller's name |
| Each of five rows has a name and a serial, such as "RTU1, SN1001" | n=10 | `_names` in `fleet/members.py` splits a list whose parts are of two kinds |
| `Failure kind` is "3 crashes or 2 liars", and `Must survive` is "2 liars plus 1 crash" | the first alone | `Reading.covers` in `fleet/unread.py` takes each count from whichever model has the most |

**Cause.** The table gives each.

**Script.** [reading_gaps.py](scripts/clients/reading_gaps.py). Control: the same files without that detail.
