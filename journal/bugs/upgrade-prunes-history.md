# Converting a folder of 0.3.0 drops most of its history

Status: fixed

Rank 2. Found by the testing of controllers under crashes and restarts.

**How it showed.** A member that was away during the upgrade got 3,900 of 10,000 small broadcasts that its peers had held.

**Cause.** An entry had counted 128 bytes besides its payload, and now counted 512.

**Fix.** Converted entries keep their old cost. Folders that 0.4.0 has converted are counted anew.

**Test.** In `tests/controller/test_old_formats.py` at b61f0fd: `test_a_converted_history_takes_no_more_room_than_it_did`.
