# A cancelled study claims too much

Status: fixed

Rank 1. Found by an independent test of saved studies, on a real cluster before their release.

**How it showed.** Its summary called a group "not served" whose search had only been cancelled. Its spreadsheet lacked the groups with no answer, and did not say that the study had ended early.

**Cause.** The summary counted every verdict but `found`, and the notice was only in the page's template.

**Fix.** The summary leaves cancelled groups out of that count. Every row of the spreadsheet has the page's notice among its warnings.

**Test.** `test_a_cancelled_study_claims_nothing_of_unanswered_groups` in tests/web/test_console_studies.py.
