# An emptied member stays a fault beside one dead peer

Status: open

Found by the review of the controller's listed choices, on real processes.

**How it showed.** With ten members under `crash:3`, the member had the whole history and was still `recovering` after 90 seconds. With nobody dead it is `up` in a second.

**Cause.** `Witnesses.awaited` waits for every seated peer, since an absent one may still rely on the lost folder's counts.

**Fix left to try.** Have counts name the starts that their sender knows, and drop those of superseded starts.

**Test.** `test_an_emptied_member_recovers_beside_a_dead_peer` in `tests/controller/streams/test_open_bugs.py` is expected to fail.
