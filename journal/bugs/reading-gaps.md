# Four more files that `fleet` reads to a wrong size or a weaker model

Status: fixed

Rank 1. Found by the testing of clients and connectors, on commit ff48d2e.

**Promise.** A value given on only some rows applies to the group. A file that does not settle a group's size or model gives it a problem.

**How it showed.** None of these has a problem, in release 0.4.0 either.

| The file | Is read as | Where |
|---|---|---|
| "2 liars" stands only on a retired row, and "3 crashes" on a live one; `--inactive skip --both separately` | `crash:3` | `_leave_out` in `fleet/inactive.py` keeps a retired row's value only if no live row fills that column |
| Two of nine rows have the remarks "Port 3 disabled" and "Battery 2 removed"; `--inactive skip` | n=7 | `_SAYS_GONE` there takes any digit before the word for the controller's name |
| Each of five rows has a name and a serial, such as "RTU1, SN1001" | n=10 | `_names` in `fleet/members.py` splits a list whose parts are of two kinds |
| `Failure kind` is "3 crashes or 2 liars", and `Must survive` is "2 liars plus 1 crash" | the first alone | `Reading.covers` in `fleet/unread.py` takes each count from whichever model has the most |

**Cause.** The table gives each.

**Fix.** A retired row's kind is kept unless every live row gives one. Words retire a row only if their subject is the controller. A list of unlike names in one
cell is a problem. A mixture must be covered by one model.

**Tests.**

- `test_a_kind_that_stands_only_on_a_retired_row` in [test_columns.py](../../tests/fleet/inventory/test_corpus.py)
- `test_what_is_no_status_of_the_controller` in [test_columns.py](../../tests/fleet/inventory/test_corpus.py)
- `test_a_name_and_a_serial_in_each_cell_are_not_two_controllers` in [test_rows.py](../../tests/fleet/inventory/test_corpus.py)
- `test_a_mixture_is_not_covered_by_each_kind_alone` in [test_columns.py](../../tests/fleet/inventory/test_corpus.py)

**Script.** [reading_gaps.py](../../tests/fleet/inventory/test_corpus.py). Control: the same files without that detail.
