# `PUT withdrawals/BUILD?dry_run=true` withdrew the build for good

Status: fixed

Rank 1. Found by the testing of requests.

**How it showed.** The reply was 200, and every answer was retracted.

**Cause.** A route checked its query only if it read one, and then against every route's parameters.

**Fix.** Before it acts, each route refuses a parameter that is not its own, one that is given twice, and a body that it would not read.

**Test.** `tests/web/test_doubted_answers.py::test_what_a_call_would_ignore_is_refused_before_it_acts`.

**Cost.** A caller that sent such a parameter now gets a 400.
