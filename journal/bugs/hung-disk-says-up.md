# A member whose disk hangs says that all is well

Status: fixed

Rank 3. Found by the testing of the core, from a lead.

**How it showed.** One member's `fdatasync` never returned. After 25 s it lacked an alarm, and its last health showed it `up` with no
warning (`journal/bugs/scripts/core/hung_disk_says_up.py` at b61f0fd).

**Cause.** A disk that had been quick was synced in the event loop, so the member stood still. And health never looked at how long a sync
had taken.

**Fix.** Every sync runs in a thread, and the loop waits 20 ms at most for a quick disk. A member is `behind` once a sync has taken three
seconds, and warns after ten. A disk that also hangs in a read, or in a write to the page cache, still stops the loop. Its peers then show
it as `unreachable`.

**Cost.** About 0.1 ms for each sync: a lone member accepted in 0.85 to 1.03 ms, against 0.85 to 0.91, on a loaded machine. The highest rate
was not measured.

**Test.** In `tests/controller/test_damage.py` at b61f0fd: `test_a_member_whose_disk_hangs_keeps_running_and_says_so`.
