# A member on a lost folder passes for new, and its later setting is outranked

Status: open

Rank 1. Found in the testing of the fixes to controllers' starts and clients, by reading the code, and shown on real processes. Release 0.6.0 has it too, and even confirms the later setting.

**How it showed.** Of five members under `crash:2`, d and e are installed late. Before that, a has `limit=old` confirmed. Then a and b lose their folders, and c is cut off for a while.
Member a starts an hour behind, shows `up`, and accepts the ordinary `limit=new`. When c returns, that is reported as `unconfirmed`, and all five keep `limit=old`.
If b keeps its folder, a waits, and the later setting wins. For an empty folder, docs/limits.md excepts only urgent broadcasts.

**Cause.** `Settling.looks_new` counts every peer that has not heard of the key, even one that has lost its own folder. `Starting.has_caught_up` then ends the wait.

**Test.** `test_a_peer_that_lost_its_folder_cannot_show_that_a_key_is_new` in `tests/controller/simulation/test_looks_new.py`, expected to fail.
