# A power cut dropped delivered events from an output file

Status: fixed

Rank 1. Found by the testing of controllers, on a loop image, and by the review of processes and their pipes, with a model of the page cache.

**How it showed.** Under the rollout's unit, 20 of 20 alarms were absent from `events.jsonl` after a power cut, with no `replayed` or `missed`.

**Cause.** `node` called an event handled once `write` returned. The bookmark was synced, and the output never was.

**Fix.** `Output.taken` syncs a regular file, and only what it covers is handled. A failed sync stops the node.

**Test.** `tests/controller/test_output.py::test_events_in_a_file_outlast_a_power_cut`.

**Cost.** Up to ten more syncs a second while events flow. They run beside the writes, so no event waits for one.
