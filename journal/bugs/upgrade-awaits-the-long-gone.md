# After an upgrade from 0.6.0, members wait for keys that left before it

Status: fixed

Rank 2. Found in the testing of the fixes to removals, by `journal/bugs/scripts/removals/changes_walk.py` at 3b2959cd.

**How it showed.** On 0.6.0, one key of a pair or of three is replaced. The old key exits with 3, and all are `up` and confirm. Nobody closes. After the upgrade, the other members confirm nothing.
If all keys were renewed, every member also shows the others as `behind`, and warns "do not close yet" and that the group is outside its proof. No fault is needed. `attest` at every member ends it, and so does closing beforehand.

**Promise.** A restart on a member's own disk is only a pause. The changelog names such a wait only for a member that was away or has lost its folder.

**Cause.** A folder of 0.6.0 has neither the note `run` nor `holding`. So `Settling._since` is the certificate in which the key joined, and `_uninformed` wants answers from keys that 0.6.0 stopped without a hand-over.
Likewise `whole` is 0, and `Holdings.awaited` takes them for the last holders.

**Script.** `journal/bugs/scripts/removals/upgrade_awaits_the_long_gone.py` at 3b2959cd, also with `ab a`, `abc a` and `abcd abcd --rolling`.

**Fix.** When a folder of 0.6.0 is first opened, the keys that its epoch had already removed count as having handed over. One that still runs can hand over all the same.

**Test.** `test_nobody_waits_for_a_member_that_release_0_6_0_has_removed`.
