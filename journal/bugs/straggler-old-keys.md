# Void keys forged through a member that was down

Status: fixed

Rank 1. Found by the testing of changes of epoch, on release 0.4.0.

**How it showed.** A member started with the new files and let the old keys in. A removed liar and a present one, or one leaked key file, forged
through it at every member.

**Cause.** It acted on what came under the old keys before any peer had said that they were void, and kept that after the seal.

**Fix.** It takes nothing until n - f members have answered, of whom at most f may be removed ones. The seal drops all that it has not taken. Values
need their origin's signature.

**Test.** `test_an_old_key_file_is_no_use_against_a_member_that_starts_with_the_new_files` in
`tests/controller/test_sealed_epochs.py` at b61f0fd,
`test_two_removed_members_cannot_broadcast_through_one_that_starts_with_the_new_files` in
`tests/controller/test_sealed_epochs.py` at b61f0fd.

What a stolen old key can still do is in [stolen-old-key.md](stolen-old-key.md).
