# Void keys forged through a member that was down

Status: partly open since 0.6.0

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

**Since 0.6.0.** Signatures rule out the forgery by liars. With the leaked key, the starting member stores the thief's undecided batch and hands it over, so every member gets the line as `replayed`.
A member that starts with old files does the same for [a removed member](removed-member-via-straggler.md). It is a `delivery` nowhere, but the report demanded that it not come at all.
`test_its_line_does_not_come_as_replayed_either` in `test_old_epochs.py` is expected to fail for both.

**Tried.** A starting member ignored all votes until a quorum had spoken. That mended the first test, but the thief then sent the same batch as a handover once the member had entered the new epoch, and all got it again. The second test still failed.
Rule 7 must take a removed key's handover, which may hold the last copy of a confirmed broadcast. So the patch was not kept. Closing the earlier epochs shuts both ways.
