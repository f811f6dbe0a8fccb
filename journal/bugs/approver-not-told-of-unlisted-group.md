# The approver's page omits an unlisted group and the reason for a refusal

Status: fixed

Rank 3. Found by the testing of studies, by hand at ad3b774f.

**How it showed.** A group that had left the inventory was not mentioned, no address or node option was shown, and the next stronger faults were "refused as things are". Also, the next command for a file given as `./-name.csv` lacked the `./`.

**Cause.** Each was left out.

**Fix.** Each is printed.

**Test.** tests/study/test_review.py, and the last in each of tests/study/test_remarks.py and tests/study/test_study.py.
