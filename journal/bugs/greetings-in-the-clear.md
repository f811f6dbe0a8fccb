# A handshake shows names and public keys

Status: open

Found by the review of the project's own records, where it was listed as a choice.

**How it showed.** Both public keys are in the bytes of a handshake, and a caller that knows only the group's id and a name is sent that member's key.

**Cause.** A greeting carries its sender's identity beside the key exchange, before anything is encrypted or proved.

**Fix left to try.** Exchange keys first, and have the caller prove itself before the called member does.

[Another entry](../controller/waits-that-stay.md) says what stands in the way.

**Test.** `test_a_handshake_shows_no_public_key_on_the_wire` and `test_a_caller_that_is_no_member_is_not_told_a_members_public_key` in `tests/controller/links/test_open_bugs.py` are expected to fail.
