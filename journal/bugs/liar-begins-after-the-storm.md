# A live run's liar could begin to lie after the storm

Status: fixed

Rank 3. Found by `test_a_liar_is_said_to_be_silent_only_if_it_had_something_to_say`, which failed in one run of 40.

**How it showed.** A liar helped every broadcast of the storm. The report rightly left out `silence`, but the run had tested less than its seed does otherwise.

**Cause.** The liars and the origins got their orders at the same time.

**Fix.** The origins get theirs once the liars have answered.

**Test.** `test_a_liar_that_gets_its_orders_late_still_lies_in_the_storm`.
