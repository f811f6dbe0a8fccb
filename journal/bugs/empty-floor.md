# An emptied `floor` of formats 1 to 3 is read as 0

Status: fixed. A log that has lost only its end is a limit

Rank 3. Found by the review of the project's own records, on release 0.4.0.

**How it showed.** At that one opening, a damaged log can pass for a short one.

**Cause.** Those formats began the file empty and never synced it.

**Fix.** An empty floor is taken as unknown, and the log must then speak for itself. A sound record after a bad one, or after a missing file, is damage,
and the disk is set aside.

**What remains.** A log that has lost only its end, beside an emptied floor. No fix exists, since two folders can be equal byte for byte:

1. A sound one loses power before its floor is first written back, in the middle of an entry that it never acknowledged.
2. In another, that entry was synced and acknowledged. Later the floor and the end of the log are both damaged.

Those releases wrote nothing else that could differ, and a later release cannot add it. Refusing both would set aside all five disks of a new ledger after a power cut, and
the ledger would not start though nothing was lost. The age of the log's entries does not settle it, since a replacement takes hours of entries in the seconds before its
floor is first written back.

Accepting both loses nothing within the promise. Every start treats its disk as possibly old, so the second folder votes only once it has caught up, or in a cold start,
where the latest of all five logs wins. A record is lost only if all three disks that held it are bad. Noticing would then turn a silent loss into a refusal, and save nothing.

**Tests.** `test_with_no_floor_a_bad_record_before_a_sound_one_is_damage` in [test_storage.py](../../tests/ledger/storage/test_storage.py).
`test_a_log_that_is_cut_short_beside_an_emptied_floor_of_format_3_is_noticed` in [test_open_limits.py](../../tests/ledger/replication/test_open_limits.py) is expected to fail.

## In 0.6.0

The argument was read again and holds. The expected failure became `test_a_log_that_is_cut_short_beside_an_emptied_floor_of_format_3_opens_as_one_that_may_be_old`.
