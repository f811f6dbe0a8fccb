# A member says `up` although a copy of it has voted

Found by the simulator's seeds.

**How it showed.** A copy voted in a Byzantine member's slot, and was stopped. The first device ran on and said `up`. Once its key was renewed, it was `recovering` for as long as the old epoch stayed open.

**Cause.** A process takes its forgotten votes only from a peer's first answer. So it learns of the copy's vote at its next start, and a new key then abstains.

**Fix.** Votes are taken back on every connection. Their dates already keep a Byzantine peer from handing one back after a recovery.

**Test.** `a_member_is_not_up_while_a_vote_of_its_stopped_copy_is_open`.
