# A clean stop beside a busy reader turned unread broadcasts into `replayed`, and tore a line

Status: fixed

Rank 2. Found by the testing of clients and connectors.

**How it showed.** Over 500 broadcasts that the program never had came as `replayed`, and its last line was half an object. The script is
`journal/bugs/scripts/clients/stop_with_slow_reader.py` at 3b2959cd.

**Cause.** Events counted as offered while they were still queued in the process, and the stop came in the middle of a large write.

**Fix.** A pipe gets whole lines, at most 4 KiB at a time, which it takes whole or not at all. A stop drops what has not begun, and takes those offers
back.

**Test.** `tests/controller/test_output.py::test_a_stop_beside_a_slow_reader_tears_no_line_and_replays_only_what_was_printed`.

**Cost.** A line of over 4 KiB can still be cut if the reader stalls through a stop. It comes again.
