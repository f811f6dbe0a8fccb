# A start with `--after` sets a damaged folder aside, and no run says so

Status: fixed

Rank 3. Found by the recorder of the controllers' programs, on real processes (script (`journal/bugs/scripts/programs/refused_position_hides_damage.py` at 3b2959cd)).

**How it showed.** A member's `history.db` is damaged. Its next start, with the position that its program has saved, moves the files to `damaged-TIME` and exits with 2. It says only that the position is wrong,
and that the disk may be new or an old copy. The start without a position raises no alarm either. So the operator never hears of the bad disk, nor that what was accepted and not confirmed may be lost. Without `--after` there is an alarm.

**Promise.** `alarms` lists the latest things that happened, and a start that finds damage normally raises one.

**Cause.** `Driver._start` raises the alarm last, from `Disk.set_aside`, which only that process knows. `_open_machine` has refused the position before, as it must on the new files. A port that is in use would do the same.

**Fix.** A start that is refused after it has set files aside raises the alarm before its error.

**Test.** `test_a_start_that_is_refused_still_says_that_it_has_set_damaged_files_aside`.
