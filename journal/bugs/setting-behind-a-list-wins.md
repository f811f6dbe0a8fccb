# A setting that is written behind a list outranks the process's later alarm

Status: fixed

Rank 1. Found by the testing of the controllers, on real processes at cc80bdd0.

**How it showed.** A program wrote a list of 1,000 readings and then `breaker7=closed` on one connection, and later an urgent `breaker7=open` on another. The group kept `closed` in 5 of 5 turns.

**Cause.** The gap that the alarm left had only as many turns as the list, and was closed at the list's end.

**Fix.** A gap is for everything below the alarm's place. See [the order of one process's calls](../controller/order-of-calls.md).

**Test.** `test_what_is_written_behind_a_list_is_outranked_by_a_later_alarm` in tests/controller/node/test_order_of_calls.py.
