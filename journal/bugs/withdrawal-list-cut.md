# A withdrawal's list was cut without a word

Status: fixed

Rank 1. Found by the testing of clients and access.

**How it showed.** With 20,000 answers, up to 9 groups and 13 keys were left out.

**Cause.** The limit of 100,000 counted an answer once for each of its keys.

**Fix.** The list has no limit.

**Test.** `tests/catalog/test_withdrawals.py::test_a_long_list_is_not_cut`.

**Cost.** The reply grows with the answers that relied on the build.
