# A liar's window of an ended epoch is delivered at once

Status: fixed

Rank 2. Found by a review of the ported tests.

**How it showed.** A liar named the last of 30,000 broadcasts that it had signed for an ended epoch. Programs got them all within a second, ahead of any alarm.

**Cause.** The pace only held back the next batch that was named, and not the ancestors of this one.

**Fix.** Among liars the delivery itself is paced, unless an honest set named the batch as they connected. So a member that catches up is not slowed.

**Test.** `test_a_liar_gets_only_the_sure_rate_for_a_window_that_it_hands_over_at_once` in `tests/controller/simulation/test_traffic.py`.
