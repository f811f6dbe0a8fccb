# A small disk never gets its room to start

Status: fixed

Rank 3, and never released. Found by an independent test of the fixes for small disks.

**How it showed.** A member on 128 MiB started once after another program had filled its disk, but not a second time.

**Cause.** The file `room-to-start` was made only while 64 MiB were free, and the history leaves 32.

**Fix.** It is made once 24 MiB are free, and the history then gives way.

**Test.** `test_room_is_held_back_on_a_disk_that_the_history_keeps_nearly_full` in [test_full_disk.py](../../tests/controller/runtime/test_full_disk.py).
