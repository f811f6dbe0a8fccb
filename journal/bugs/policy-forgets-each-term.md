# The policy forgets what it learned after the first 262,144 verdicts

Status: open

Rank 3. Found by a review of the limits in the manual.

**How it showed.** After each term of 262,144 verdicts, the policy's tables return to where the first term left them. With terms of 32, its rounds of training went from 16 to 31, and back to 16.

**Cause.** `Student._teach_from` starts each term from the first one's weights, so that a disputed verdict is forgotten by reading at most two terms again.

**A fix, not built.** Merge what the terms learned, as the libraries' chapters are merged.

**Test.** `test_the_policy_keeps_what_its_second_term_taught_it` in [test_open_terms.py](../../tests/learner/test_open_terms.py) is expected to fail.
