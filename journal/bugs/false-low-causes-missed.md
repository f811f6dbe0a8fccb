# Liars make a restarted member skip what every correct peer has

Status: fixed

Rank 1. Found by the testing of controllers with Byzantine members, on ad3b774f.

**How it showed.** The liars said that they had deleted everything, and a correct peer answered half a second late. The member reported 8 of 20 confirmed settings as `missed`.

**Cause.** It skipped as soon as a bare quorum had answered.

**Fix.** An absent peer whose answer could matter gets 20 seconds. See [the decision](../controller/bare-words.md).

**Test.** `liars_deny_what_a_late_peer_has` in `testbed/streams/cases/withholding.py`, with its mutant.
