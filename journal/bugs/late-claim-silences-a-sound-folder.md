# A lost folder's claim makes a later restart on a sound folder send nothing

Status: fixed

Rank 2. Found in the testing of the changes to controllers' starts, by reading the code, and shown on real processes.

**How it showed.** Of five members under `crash:2`, a starts with a fast clock and reaches only e. It then starts on an empty folder with the right time, and settles without e. e returns, all are `up`, and a's broadcasts are confirmed.
Later c and d stop, and a restarts on its sound folder. It calls that folder "empty or old", and accepts no ordinary broadcast.

**Promise.** A restart is no fault, and a correct member's broadcasts are delivered while as many members are down as may fail.

**Cause.** `Settling.learn` ignores claims once the run is informed, so e's higher claim is never passed. At the next start, `_meet_run` takes it for a sign of a later folder.

**Fix.** An informed run checks a late claim and saves its number, so the next start claims above it.

**Test.** `test_a_lost_folders_claim_that_came_late_does_not_silence_a_sound_folder` in `tests/controller/simulation/test_clocks.py`.

**Script.** `journal/bugs/scripts/nodes/late_claim_silences_a_sound_folder.py` at 3b2959cd.
