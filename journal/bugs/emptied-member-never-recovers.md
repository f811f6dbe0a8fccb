# An emptied member stays a fault beside one dead peer

Status: open

Found by the review of the controller's listed choices, on real processes.

**How it showed.** With ten members under `crash:3`, the member had the whole history and was still `recovering` after 90 seconds. With nobody dead it is `up` in a second.

**Cause.** `Witnesses.awaited` waits for every seated peer, since an absent one may still rely on the lost folder's counts.

**Fix, under crash faults.** A blank folder's stream already tells peers that the folder before it is lost, and listings leave before counts. So a member no longer counts a peer that fails to list such a stream of its own key. After ten seconds, the blank folder has a strong set that lists its stream answer anew, and is `up` once it has caught up with those answers. With `crash:3`, that helps from eight members on. An absent peer that still runs release 0.9.0 does not drop the lost folder's counts.

**Left to try, under Byzantine faults.** There the absent peer may also have the lost folder's votes, and may have decided on them. Saving each vote at a quorum would return them all.

[Another entry](../controller/waits-that-stay.md) says what stands in the way.

**Test.** `an_emptied_member_recovers_beside_a_dead_peer_under_crash_faults` passes, and `test_among_liars_an_emptied_member_recovers_beside_a_dead_peer` in `tests/controller/streams/test_open_bugs.py` is expected to fail.
