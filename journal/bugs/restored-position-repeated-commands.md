# A restored position repeated commands

- **Found by:** The test of the controllers' clients, on real processes.
- **How it showed:** A device was restored with its program's position, and three commands were carried out again.
- **Cause:** A position counted as proof that the program had had nothing later.
- **Fix:** A folder that is seen to be a copy, or to have run since, doubts all positions. So does one whose peers hand back a receipt that it lacks, which shows an image of the last run. See [the design](../controller/receipts.md).
- **What is left:** A command that the image had logged, and its program had not yet read, [still comes twice](../controller/last-gaps-in-changes.md#a-position-that-is-restored-with-an-image). `tests/controller/streams/test_restored_position.py` is expected to fail.
- **Test:** `a_position_that_was_restored_with_its_folder_repeats_no_command`.
