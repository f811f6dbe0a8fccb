# Void keys give a sleeper a value that it cannot hand over

Status: fixed

Rank 1: a split. Found by testing the neighbours of [void-value-blocks-slot](void-value-blocks-slot.md). Shown in simulated time only.

**How it showed.** Removed members witness a value of their own to a member that runs on with old files. It is in a ninth stream of an epoch that allows eight, or follows a gap of
2^50 slots. The member delivers it, and once it has the newest files no peer will take it.

**Cause.** Both bounds applied to parcels and to one member's word, but not to what enough witnesses vouch for.

**Fix.** They are part of `is_authentic`, which every value and every skip must pass.

**Test.** `test_void_keys_give_a_sleeper_nothing_that_it_could_not_hand_over` in `tests/controller/test_endorsements.py` at b61f0fd.
