# A study's spreadsheet drops the warnings

Status: fixed

Rank 1. Found by a trial of the console in a browser.

**How it showed.** A provisional group had a plain `found`, and an unreadable one was missing.

**Cause.** The spreadsheet was made from the rows alone.

**Fix.** A column Warnings holds the notes on a row's group and its request's warnings. A group that is left out gets a line.

**Tests.** `test_the_spreadsheet_has_the_groups_that_are_provisional_or_left_out` in tests/study/test_remarks.py.
