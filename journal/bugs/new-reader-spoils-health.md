# A new reader's name makes a sound member report a loss

Status: fixed

Rank 3. Found by the testing of the controllers' programs, on real processes at ad3b774f.

**How it showed.** One `receive --reader test` on a member with a full history made `health` fail for an hour.

**Cause.** A new name begins at event 0, and whatever a named reader found pruned counted as a loss.

**Fix.** The member notes the last event at a name's first use, and only later ones count.

**Test.** `test_a_name_has_lost_only_what_was_logged_after_its_first_use` in tests/controller/log/test_new_readers.py.
