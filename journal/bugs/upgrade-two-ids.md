# After an upgrade from 0.3.0, one broadcast has two ids

Status: fixed, except after `enrol --resend`

Rank 2. Found by the testing of epochs and output.

**How it showed.** Of 600 broadcasts that were unconfirmed at the upgrade, hundreds had their short id at some members and a long one at
others. No `confirmed` event named an id that `accepted` had given.

**Cause.** An id is short only in a converted stream, and the origin sent each unconfirmed broadcast again in a new one.

**Fix.** Conversion leaves such broadcasts in open slots of converted streams, and the origin waits for them to become stable there.
`confirmed` gives and takes the short id. In a group with liars they can spread that way only if f + 1 members have them. Any other is still
sent again, and is delivered with a long id that begins with the short one. That part is open. Its `confirmed` event has the short id all the same.

**Cost.** After such an upgrade, new broadcasts wait until the old ones have spread, and with liars for ten seconds at most.

**Why the rest has no fix.** After the upgrade an origin says that it accepted payload X under short id T, and that no peer has it. One member, p, is down.

- In one run that is true. The others would have to deliver X as T.
- In the other the origin lies, and under 0.3.0 it made p alone deliver Y as T. Delivering X as T gives one id two payloads.

The others hear the same in both, and cannot wait for p. A short id holds no hash, so only a longer one keeps the two apart. p may be dead, so the others must deliver X
without it, under some id. If that is T, the second run gives T two payloads. So it is another in the first run too, where `accepted` has given T.

**Tests.** In `tests/controller/test_old_ids.py` at b61f0fd. The last is expected to fail.

**Since 0.6.0.** A folder with unconfirmed broadcasts is refused. `--resend` sends them under new ids, with or without liars, so a member that had one gets it under two.
`test_a_broadcast_that_is_sent_again_comes_under_no_second_id` in `test_old_histories.py` is expected to fail for that.
