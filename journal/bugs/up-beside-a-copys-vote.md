# A member says `up` although a copy of it has voted

Status: open

Found by the simulator's seeds.

**How it showed.** A copy voted in a Byzantine member's slot, and was stopped. The first device ran on and said `up`. Once its key was renewed, it was `recovering` for as long as the old epoch stayed open.

**Cause.** A process takes its forgotten votes only from a peer's first answer. So it learns of the copy's vote at its next start, and a new key then abstains.

**Fix left to try.** Take dated votes on every connection.

**Test.** `test_a_member_that_is_up_after_a_copy_has_run_stays_up_when_its_key_is_renewed` in `tests/controller/streams/test_open_bugs.py` is expected to fail.
