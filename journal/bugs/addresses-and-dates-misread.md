# Sorting moves ports, a second address is dropped, and a day is taken for a year

Status: fixed

Rank 2. Found by the testing of inventories and rollouts (`journal/bugs/scripts/upgrades/addresses_and_dates_misread.py` at 3b2959cd). None of these raises a question.

| How it showed | Promise | Cause |
|---|---|---|
| A group has the port 7700 on its first row alone. Once the file is sorted, a run signs an epoch that moves the other four to 7600 | "Saving it again or sorting it does no harm", and a value on only some rows applies to the group | `addresses.read_roster` shares a port only if it is on the first row |
| "IP address" has `127.0.0.1` and "Address" has `127.0.0.1:7700`. Port 7600 is signed. So it is beside "Host", and if the hosts differ | "Two columns for one value must agree" | `Headers._table` gives the role to the surest sort of title, and the other column passes as an identifier |
| `December 20` under "Decommissioning date" is read as December 2020, so a controller that is still in service is left out. `Mar 15` under "Install date" is past too, and so is `28/01/05` | A date that may be still to come, or depends on the order of its parts, is a question | `cells._days` takes a lone number after a month for the year, and tries a start's year first only between hyphens |

**Fix.** A group is blocked if only later rows give a port, or if another column of addresses gives another host and port. A second column without ports is still taken for another interface. A month with a number up to 31 after a space is unsure, and so is any start that could have its year first.
The cost is that a group with one port on a later row needs 7600 written in the others.

**Tests.** `tests/fleet/inventory/test_spans_and_dates.py` and `test_what_is_not_where_a_controller_listens`.
