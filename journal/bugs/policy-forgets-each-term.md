# The policy forgets what it learned after the first 262,144 verdicts

Status: fixed

Rank 3. Found by a review of the limits in the manual.

**How it showed.** After each term of 262,144 verdicts, the policy's tables return to where the first term left them. With terms of 32, its rounds of training went from 16 to 31, and back to 16.

**Cause.** `Student._teach_from` started each term from the first one's weights, so that a disputed verdict was forgotten by reading at most two terms again.

**Fix.** Each term goes on from the one before. Merging the terms' tables was not built: a note is fitted against the tables that made it, so a merged table would be one that no round had trained.

**Cost.** A dispute of a verdict that trained the tables in an earlier term has the whole feed read again, where it was two terms. [That was measured](../search/learner-forgetting.md#what-a-dispute-costs) at 22 CPU-seconds a million verdicts, plus the fitting of their rounds. No request waits for it, and a dispute needs a bug in a checker. The learner's checkpoint has a new format, so it reads the feed once after the upgrade.

**Test.** `test_the_policy_keeps_what_each_term_taught_it` in [test_forgetting.py](../../tests/learner/test_forgetting.py)
