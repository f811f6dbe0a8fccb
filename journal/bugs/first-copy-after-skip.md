# A member skips into lines that were sent again, and then gets their first copies

Status: fixed, if the origin hands over within ten seconds; the rest is [older-stream-after-skip](older-stream-after-skip.md)

Rank 3. Found by the testing of controllers with random faults on real processes, in 3 of 455 runs.

**How it showed.** `journal/bugs/scripts/core6/first_copy_after_skip.py` at b61f0fd. An origin returns after a seal and sends its unconfirmed lines again. Short histories prune the first
of those, so a member that comes a moment later reports them as `missed` and delivers the rest. Seconds later the skipped lines come after all, as `replayed`.

**Cause.** The origin also hands over the slots that the lines had in the old epoch. Until those parcels land, too few peers report that stream for the member to wait for it. Under a uniform model none does,
since only votes are carried.

**Fix.** If a skip in an open epoch ends at a repeat, the stream waits until its origin has handed over, or an earlier stream has reached that line (`machine/by_time.py`).
The member then gets all those lines, in order.

**Cost.** If the origin is dead or lies, its own lane waits ten seconds after such a skip.

**Tried.** Waiting for the origin's word alone made the later parcels and the stream wait for each other. Going by an earlier stream's last known value ended the wait too soon
after a skip there, which keeps a value that is further on.

**Test.** `tests/controller/test_second_slots.py` at b61f0fd.
