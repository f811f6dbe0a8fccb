# `--accept` replaces a span under another group's offer

Status: fixed

Rank 1. Found by a review of the fixes to studies and the reader of links.

**How it showed.** The offered route kept price 30 over a span of 500.

**Cause.** Of another group's links outside its network, only the rents were compared.

**Fix.** The whole links are compared, so the change must be accepted for both groups.

**Tests.** tests/study/test_edited_rows.py.
