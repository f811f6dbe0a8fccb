# A set-aside folder that had given up its room was restored as an empty ledger

Status: fixed

Rank 2. Found by trying a lead from the testing of [the fix for room](no-room-for-a-copy.md#damaged-folders).

**How it showed.** `restore` took such a folder and made a ledger with no records. That needed a `floor` of 0, as a power cut in a ledger's first half minute can leave. With any other it refused.

**Cause.** It knew an emptied folder only by the number of its state, which giving up a set-aside folder's room does not raise.

**Fix.** It also refuses a folder that has been current and holds no entry.

**Test.** `test_a_set_aside_folder_that_gave_up_its_room_is_not_restored_as_an_empty_ledger` in `tests/ledger/storage/test_restore.py`.
