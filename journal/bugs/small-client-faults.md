# A double click saves two requests, and two more small faults of clients

Status: fixed

Rank 3. Found by the testing of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| A double click (`journal/bugs/scripts/clients2/double_click.py` at 3b2959cd) on "Find protocols" saved two requests | The id was forgotten at the reply, before the next page was drawn | The form keeps it |
| The console could not open a request whose id starts with "." | Its route kept out every such id, to keep out `..` | It keeps out only `.` and `..` |
| Of a body's field that was given twice, the last won | The decoder allows that | The call is refused |

**Tests.** The last two of `tests/web/test_console_truth.py`, and `tests/web/test_http.py::test_a_field_that_is_given_twice_is_refused`.
