# An alarm blamed two correct members

Status: fixed

Rank 3. Found by the testing of liars, on release 0.4.0.

**How it showed.** With a protocol that passes on one vote, a liar's junk filled a correct member's quota.

**Cause.** The alarm named the sender and the origin under every protocol.

**Fix.** Where liars alone can make a member vote, it names nobody.

**Test.** `test_junk_is_blamed_on_its_sender_only_where_no_correct_member_repeats_it` in `tests/controller/test_blame.py` at b61f0fd.
