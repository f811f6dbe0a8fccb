# A protocol with over seven signals at a node was a broken start for the per-node search

Status: fixed

Found by the test that turns each record into a net and back.

**How it showed.** The record of 76 messages at n=8 came back wrong.

**Cause.** The eighth and later signals of a node were left out, with their messages.

**Fix.** The most alike signals of one type are joined until they fit, preferring pairs in which no receiver loses a cause. That record now comes back verified at the same cost. Joining is a guess, as 7 of 18 other choices of pairs failed, so the walk still repairs a start that is wrong.

**Test.** `test_a_record_is_the_same_protocol_after_being_a_net` in tests/search/sizes/test_nets.py, which no longer leaves that record out.

**Cost.** None.
