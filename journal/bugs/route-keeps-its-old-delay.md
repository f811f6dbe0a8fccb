# Advice meets 30 ms by a route over the 60 ms link that it buys

Status: fixed

Rank 1. Found by the testing of studies in release 0.8.0.

**How it showed.** The variant was `found` at 16 ms, and was accepted and signed.

**Cause.** Replacing a span left the routes over it as they were.

**Fix.** Their price and delay change by as much as the span's, in the variant and in the sheet, by one function. A network with a route that is quicker than its spans is refused.

**Tests.** `test_a_route_is_as_slow_and_as_dear_as_the_span_that_is_bought_under_it` in tests/study/test_remarks.py, and `test_a_replaced_span_changes_the_rows_of_the_routes_over_it` in tests/study/test_saving.py.
