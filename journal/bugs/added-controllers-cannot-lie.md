# Advice adds controllers that are proved as if they could never lie

Status: fixed

Rank 1. Found by the testing of studies in release 0.8.0.

**How it showed.** Against a lying vendor, two more controllers were `found` and suggested. They had no vendor, and the row had no note.

**Cause.** A new controller joined its site and no other domain. Rows dropped their requests' warnings.

**Fix.** In each domain, it joins the units that name its site, or else gets a unit of its own, and the row says that no other controller may share it. Warnings reach the row. Trying it in each existing unit was left out, since a variant has no words to name one.

**Tests.** `test_advice_says_what_it_assumes_of_a_new_controllers_vendor` and `test_a_requests_warnings_reach_each_row_in_its_own_names` in tests/study/test_remarks.py.
