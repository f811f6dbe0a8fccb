# A late message from a leader's earlier view cost a follower its seat

**Found by** the simulator's `decay`, in seed 6002810.

**How it showed.** With two disks bad, the other three elected a leader and then saved nothing for good.

**Cause.** A follower answers an `Append` of an earlier view with a bare `Ack`, to depose its sender. That replica led the present view too, so it took the answer for an acknowledgement. The `Ack` named no disk, so the leader seated the follower anew, and a new seat needs three other seated disks.

**Fix.** Such an `Ack` has beat 0, which no `Append` has, and a leader ignores it.

**Test.** `test_an_answer_to_a_leaders_earlier_view_takes_no_seat_from_a_follower`.
