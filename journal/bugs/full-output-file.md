# Half an event was glued to the next

Status: fixed

Rank 3. Found by the testing of epochs and output.

**How it showed.** After a full volume, one line of the output file was not JSON, for good.

**Cause.** The next life appended to a short write.

**Fix.** At a start, half an event at the file's end is overwritten with spaces.

**Test.** `tests/controller/test_output.py::test_half_an_event_at_the_end_of_a_file_spoils_no_line`.

**Cost.** None.

**Tried.** Cutting the file was rejected: `tail -f` would then print every old delivery again.
