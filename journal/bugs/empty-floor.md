# An emptied `floor` of formats 1 to 3 is read as 0

Status: open

Rank 3. Found by the review of the project's own records, on release 0.4.0.

**How it showed.** At that one opening, a damaged log can pass for a short one.

**Cause.** Those formats began the file empty and never synced it.

**Why it stays.** A sound folder looks the same after a power cut, so refusing such files could set all five disks aside. A log that is too short is
an old disk, of which two are survived.

**Tests.**

- `test_an_emptied_floor_of_format_3_is_noticed` in [test_open_limits.py](../../tests/ledger/test_open_limits.py)
