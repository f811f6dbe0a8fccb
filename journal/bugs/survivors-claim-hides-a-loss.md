# A survivor's bare claim hides a loss

Status: fixed

Found by reading the code, and shown in the simulator.

**How it showed.** After `--close`, a Byzantine survivor claimed a thousand batches of a stream and served none. A lost broadcast was never reported as `missed`. In a second run, the trimmed history that a correct survivor held never reached the newcomers.

**Cause.** Both the report and the skip to the start of that history waited for as long as any survivor claimed the next slot.

**Fix.** A claim counts while batches of the closed epochs are arriving, and for 20 seconds more. A correct survivor that is silent for longer looks the same, so its batches may follow their `missed`, as those of an absent one do.

**Test.** `a_survivor_that_serves_nothing_hides_no_loss`, `a_survivor_that_serves_nothing_hides_no_trimmed_history` and `a_slow_survivor_is_waited_for` in `testbed/streams/cases/salvaging.py`, with their mutants.
