# `receive` into a file loses events at a power cut

Status: fixed

Rank 1. Found by the testing of the controllers' programs, on real processes at 2dc7b965.

**How it showed.** The file lacked all 50 alarms that had been printed two seconds before the cut, and they never came again.

**Cause.** The reader's position was synced, and the file was not.

**Fix.** An event in a file is finished once the file is synced. See [when an event is handled](../controller/handing-over.md).

**Test.** `test_an_event_in_a_file_is_finished_only_once_it_is_synced` in tests/controller/node/test_receive.py.
