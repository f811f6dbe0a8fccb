# A replaced key that could not dial never heard of the closing

**Found by** a run of CI, in which `test_a_replaced_key_that_cannot_dial_is_told_by_those_that_dial_its_successor` hung. It did so in about one run in twenty on a busy machine.

**How it showed.** The process with the old key said that it had been removed, but never stopped, and so kept its successor's address.

**Cause.** It exits once enough peers have told it that they have closed its epoch. Peers dial the old key only while that epoch is open. Afterwards they dial the new key at the same address, and hung up when the old one answered.

**Fix.** They hang up only while both keys are dialled. Later, the old key is let in and told, as it is when it dials. A review of the fix found that the router then took the old key's answer for the successor's, so it now compares the keys.

**Test.** `test_a_replaced_key_that_answers_for_its_successor_after_the_closing_is_let_in` in `tests/controller/runtime/test_leaving.py`. The first test then passed 300 times of 300.
