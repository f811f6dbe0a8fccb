# A clean stop of `node` with a busy reader turns unread broadcasts into `replayed`, and tears a line

Status: open

Rank 2. Found by the testing of clients and connectors, on release 0.4.0.

**Promise.** After a clean stop and a start without `--after`, at most the event that the program was handling comes as `replayed`. Standard output has one
JSON object a line.

**How it shows.** The program behind `node` takes 20 ms for an event, and 1,000 broadcasts arrive. `node` gets SIGTERM and exits with 0. The program reads its
input to the end, and the last line is half a JSON object. After the restart over 500 broadcasts that the program never had come as `replayed`, so
one that runs pulses only on a `delivery`, as the manual says, skips them. It showed in 3 of 3 runs.

**Cause.** `Daemon._deliver` in `controller/daemon.py` takes up to 1 MiB of events ahead of the pipe, and `Bookmark.offer` counts each as offered. `_flush` gives
up after 2 seconds, in the middle of a write, and `Bookmark.close` saves `offered` although those events never left the process.

**Script.** [stop_with_slow_reader.py](scripts/clients/stop_with_slow_reader.py). Control: a reader that keeps up.
