# After many changes of key, a removed member leaves without its own broadcasts

Status: fixed

Rank 1. Found by the testing of controllers under faults.

**How it showed.** After 130 changes of key, each key having used both lanes, a member was removed while it alone held an accepted broadcast. It exited with 3, and the broadcast never arrived, with no `missed`
(`journal/bugs/scripts/nodes/many_keys_hide_a_leavers_heads.py` at 3b2959cd). A group of 16 has as many keys after eight renewals.

**Promise.** A removed member hands over what it holds before it exits with 3.

**Cause.** `Leaving` keeps the first 256 heads, and the oldest lanes come first.

**Fix.** The list may take several messages. It holds 2,048 heads, and those of the latest epochs come first.

**Test.** `test_a_list_of_heads_may_take_several_messages` in `tests/controller/machine/test_leaving.py`.
