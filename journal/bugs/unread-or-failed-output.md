# An unread output filled the memory, and one failed write ended the alarms

Status: fixed

Rank 2, in 0.6.0. Found by the testing of embedded controllers and stops.

**How it showed.** With its standard output unread, a node grew with each broadcast on its socket. After one write to a full disk, standard error got no alarm again.

**Cause.** Only the input waited for the reader, but every `confirmed` was printed. Standard error shared the rule that nothing follows a failed write.

**Fix.** Other writers' confirmations are left out while 1 MiB of answers wait. Standard error goes on after a failure. Zeros at the end of an events file are blanked, and a signal early in a start gives exit code 0.

**Test.** `test_an_unread_output_keeps_only_the_confirmations_of_its_own_input` and the next three, in `tests/controller/runtime/test_programs.py`.
