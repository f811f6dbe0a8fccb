# Two Byzantine members stop a running origin's confirmations

Status: open

Found by the review of the project's own records, where it was listed as a choice.

**How it showed.** Under `byzantine:2,crash:1` with nine members, one was dead. A Byzantine member feigned a blank folder, and both then fell silent. Every correct member delivered the origin's next alarm, which was never confirmed.

**Cause.** `Opening._has_ended` gives up a ranked stream on one peer's word, if the other connected peers are a strong set. The second Byzantine member counts in that set, and then never lists the new stream.

**Fix left to try.** Open no stream for a blank folder, or keep the old one until the new one is ranked.

**Test.** `test_two_liars_do_not_make_a_running_origin_wait_for_an_attestation` in `tests/controller/streams/test_open_bugs.py` is expected to fail.
