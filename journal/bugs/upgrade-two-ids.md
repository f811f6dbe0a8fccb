# After an upgrade from 0.3.0, one broadcast has two ids

Status: fixed without liars; partly open with them

Rank 2. Found by the testing of epochs and output.

**How it showed.** Of 600 broadcasts that were unconfirmed at the upgrade, hundreds had their short id at some members and a long one at
others. No `confirmed` event named an id that `accepted` had given.

**Cause.** An id is short only in a converted stream, and the origin sent each unconfirmed broadcast again in a new one.

**Fix.** Conversion leaves such broadcasts in open slots of converted streams, and the origin waits for them to become stable there.
`confirmed` gives and takes the short id. In a group with liars they can spread that way only if f + 1 members have them. Any other is still
sent again, and gets a long id that begins with the short one. That part is open.

**Cost.** After such an upgrade, new broadcasts wait until the old ones have spread, and with liars for ten seconds at most. The second test
is expected to fail.

**Tried.** A mark in the value could make any id short. But a short id holds no hash, so a liar could then give two payloads one id, in
every group and for ever. It was not built.

**Tests.** In [test_old_ids.py](../../tests/controller/test_old_ids.py): `test_every_member_and_confirmed_name_it_as_accepted_did`,
`test_so_does_one_that_only_its_origin_had_in_a_group_with_liars`.
