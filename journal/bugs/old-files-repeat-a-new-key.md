# After a restore with old files, a newer key's broadcasts are `delivery` events again

Status: fixed

Rank 1. Found by the simulator (`--relapses`, seeds 23 and 536).

**How it showed.** A member went back to an image with its old `group.json`, and heard from every key that it knew. After a restart it learned of a newer key, whose broadcasts the lost folder had delivered.

**Cause.** Once all known keys had spoken, a series took every further key for new.

**Fix.** Each lane is doubted until its own origin has spoken. The last 32 series go on getting those bounds while no program reads them.

**Cost.** What a new member sent while this one was down can come as `replayed`, although the program never had it.

**Test.** `test_a_key_that_only_a_lost_folder_knew_gives_no_second_delivery` in `tests/controller/simulation/test_verdicts.py`.
