# Two liars have one member deliver what the others never get

Status: fixed

Rank 1. Found by the testing of controllers with Byzantine members, on ad3b774f.

**How it showed.** Two liars of seven made a member list 1,024 more streams, so that two peers forgot its listing of one. They then let it alone decide there, and took their own listings back.

**Cause.** A forgotten listing was repeated only while a quorum listed the stream.

**Fix.** A member knows when a peer may have had no room. It then repeats each stream in which any member has a count, with separate turns for each claimant, and repeats its votes once the peer lists the stream. See [the decision](../controller/bare-words.md).

**Test.** `liars_bury_a_listing_and_take_their_own_back` in `testbed/streams/cases/withholding.py`, with its mutant.
