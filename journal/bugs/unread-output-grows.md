# A hung reader of the output lets the socket's broadcasts fill the memory

Status: fixed

Rank 3. Found by the testing of controllers and their programs.

**How it showed.** Nobody read the node's output while a program sent on its socket. The node grew by 11 MiB for each 100,000 broadcasts.

**Cause.** `Intake` prints `confirmed` for the socket's broadcasts too, and only standard input waits for the reader.

**Fix.** Other writers' confirmations are left out while 1 MiB of answers wait.

**Test.** `test_an_unread_output_keeps_only_the_confirmations_of_its_own_input`, in `tests/controller/node/test_programs.py`.
