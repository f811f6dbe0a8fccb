# An embedded controller stops after its program changes directory

Status: fixed

Rank 2. Found by the testing of the controllers' programs, with an embedded member and two real peers (script (`journal/bugs/scripts/programs/change_of_directory_stops_controller.py` at 3b2959cd)).

**How it showed.** A program opens `Controller(..., Path("state"))`, and then calls `os.chdir`. The member works until about 1 MB more has been written, and then stops: "No such file or directory: 'state'".
With an absolute path it runs on. Nothing was lost.

**Promise.** The calls raise `ControllerStopped` if the disk fails. This disk is sound.

**Cause.** `Driver` and `Disk` keep the path as it was given, and `Disk._free_bytes` looks it up again at each write to the database. A second entry of the object would make a new, empty folder in the new directory.

**Fix.** The controller makes the path absolute when it is created.

**Test.** `test_a_controller_keeps_its_folder_when_its_program_changes_directory`.
