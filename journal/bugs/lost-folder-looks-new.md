# A member on a lost folder passes for new, and its later setting is outranked

Status: fixed, unless most clocks in reach went back too, where no fix is possible

Rank 1. Found in the testing of the fixes to controllers' starts and clients, by reading the code, and shown on real processes. Release 0.6.0 has it too, and even confirms the later setting.

**How it showed.** Of five members under `crash:2`, d and e are installed late. Before that, a has `limit=old` confirmed. Then a and b lose their folders, and c is cut off for a while.
Member a starts an hour behind, shows `up`, and accepts the ordinary `limit=new`. When c returns, that is reported as `unconfirmed`, and all five keep `limit=old`.
If b keeps its folder, a waits, and the later setting wins. For an empty folder, docs/limits.md excepts only urgent broadcasts.

**Cause.** `Settling.looks_new` counts every peer that has not heard of the key, even one that has lost its own folder. `Starting.has_caught_up` then ends the wait.

**Fix.** It cannot wait, because a new group sees the same messages, and [must send](new-group-never-delivers.md). A run that signs early takes the time that most of its peers have reached, so its versions are right.
Its word on where its lane ends now covers only its own run, or b got `limit=old` as a second `delivery`.

**Cost.** If most peers in reach, and [more than one](fast-clock-lets-old-setting-win.md), are ahead of time at such a start, its versions are too, as if its own clock had been.

**Test.** `test_a_lost_folder_that_passes_for_new_outranks_its_past_though_its_clock_went_back` in `tests/controller/simulation/test_looks_new.py`.
