# With its output on a full disk, a command exits with 120

Status: fixed

Rank 3. Found by the testing of the clients (`journal/bugs/scripts/clients6/output_on_a_full_disk.py` at 3b2959cd).

**How it showed.** After its one line of error, the command printed "Exception ignored", and its exit code was 120 and not 1.

**Cause.** Python flushed the unwritten output again at the exit.

**Fix.** Output that cannot be written is given up before the error is reported.

**Test.** [test_contract.py](../../tests/acceptance/test_contract.py)
