# Two Byzantine members stop a running origin's confirmations

Status: fixed

Found by the review of the project's own records, where it was listed as a choice.

**How it showed.** Under `byzantine:2,crash:1` with nine members, one was dead. A Byzantine member feigned a blank folder, and both then fell silent. Every correct member delivered the origin's next alarm, which was never confirmed.

**Cause.** `Opening._has_ended` gives up a ranked stream on one peer's word, if the other connected peers are a strong set. The second Byzantine member counts in that set, and then never lists the new stream.

**Fix.** Where a quorum is no strong set, a ranked stream is never given up for a blank folder. That folder is a fault, so the proof does without its votes. Until it is `up` it asks its peers for their counts, and gets such broadcasts from offers, a fifth of a second late. Without the asking that took up to three seconds, which seed 77001022 with `--squeeze` showed. Asking for a strong set without any possible liars was the alternative, but a member that has died in silence still counts as connected for ten seconds.

**Test.** `two_liars_do_not_make_a_running_origin_wait_for_an_attestation` in `testbed/streams/cases/confirming.py`, with its mutant.
