# A request that 0.3.0 cancelled with protocols read `none-found`

Status: fixed

Rank 1. Found by the testing of requests, on release 0.4.0.

**How it showed.** `fetch` gave two protocols before the upgrade, and exit 20 after it.

**Cause.** Up to format 3 a cancel stored no answer, and the view made an empty one.

**Fix.** Its answer is the best that was known at the conversion to format 5. The conversion also notes those keys as handed out, so that a dispute or
withdrawal lists the request.

**Tests.**

- `test_a_cancelled_request_keeps_the_protocols_that_it_showed` in [test_conversion.py](../../tests/catalog/test_older_rows.py)
- `test_a_doubted_protocol_is_retracted_from_it` in [test_conversion.py](../../tests/catalog/test_older_rows.py)

**Costs and choices.** The old rows do not say when a text was proven. So the answer is what the request last showed, and may be better than what it
held when it was cancelled.
